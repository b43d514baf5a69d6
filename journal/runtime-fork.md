# A forked child fetches its snapshot from a parent that stands still

## The problem

The study showed that a child reads zeros from every absent line, and that pages which were shared with it can no longer
be moved. `MADV_DONTFORK` cures both, but then `fork` and `exec` fails whenever `argv` is on the heap, and it is the
*kernel* that reads `argv`: the call returns `EFAULT`, and no signal handler sees it.

## Options

| Option | Verdict |
|---|---|
| Copy the arguments in our own `exec` | Misses `chdir`, `open`, and all else that a child does first. |
| A `SIGSEGV` handler in the child that reads the parent | Misses the kernel's reads, and a parent that has gone on gives later values: silently wrong. |
| `UFFD_FEATURE_EVENT_FORK` and copy on write | A true snapshot, but it needs `CAP_SYS_PTRACE`, and every write-enable, drain and free would have to save old bytes. |
| The parent's forking thread serves pages, and does not return from `fork` meanwhile | Chosen. |

What the forking thread could read without a race cannot change while it stands still, so nothing has to be copied or
protected, and the cache knows nothing of `fork`. The child's pager is a thread with its own descriptor table: a child
that closed its userfaultfd would read zeros, and many children close everything.

## What it costs

A child that neither calls `exec` nor exits holds its parent for a quarter of a second after its last fetch. If it then
touches far memory that it has not fetched, it is ended with a message. So is one that fetches more than half the budget.
Worker processes that share a large heap by `fork` do not run on Farside; they never read wrong data.

One case is not a snapshot: a child that, within that quarter second, tells *another* thread of its parent to change some
data, and then reads it for the first time.

## What we had not foreseen

- glibc's `fork` resets the lock of every open stream before it calls any handler. So `FILE`s are allocated locally.
- With jemalloc linked in, children crashed: Rust's standard library calls `malloc` by name when it starts a thread, and
  that touched far memory before the pager was there. jemalloc's fork handlers and `pthread_create`'s `calloc` could do
  the same. So we bind our own calls to our own `malloc`, register first, and inherit the stack of one of the job's
  threads. A program with its own `malloc` and an open stream in far memory still loses its child to a segmentation fault.

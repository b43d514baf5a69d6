# A forked child inherits what is mapped, and fetches the rest as it was

## The problem

A child of `fork` must see the heap as it was at one instant, and most of the heap is not on the machine. Left to the
kernel, it reads zeros from every absent line. With `MADV_DONTFORK` it has no heap at all, so `exec` fails whenever `argv`
is there; and it is the *kernel* that reads `argv`, so no signal handler can help.

## The first design, and why it was wrong

The child inherited nothing, and fetched each page from its parent's forking thread, which stood still meanwhile. We
argued that whatever that thread could read without a data race could not change. That forgot atomics and locks: other
threads went on, and a test from outside found that 22 of 50 children saw two counters in a state that had never existed.
A child that stayed was killed at its first new page, even if the whole heap was local.

## Options

| Option | Verdict |
|---|---|
| Stop all other threads by a signal | Their `poll`, `epoll_wait` and `nanosleep` would fail with `EINTR`. |
| Write-protect all far memory until the child has gone | It deadlocks if a thread is stopped inside a lock that `fork` takes. Devices write past it, and the futex operations that write fail on it. |
| `UFFD_FEATURE_EVENT_FORK` | It needs `CAP_SYS_PTRACE`, and says nothing of what is on the lenders. |
| Copy-on-write slabs on the lenders, and a cache in the child | The complete answer, and a second writer for every heap. Not built. |
| The kernel copies what is mapped; the lenders keep the rest unchanged for a while | Chosen. The others were rejected on paper. |

## How it works

The far range is inheritable only for the moment of a fork that we know of. So the mapped pages are copied at the same
instant as stacks and globals, and the kernel deals with pinned pages as it always does. **If far memory has never left
the machine that is all:** the child is an ordinary one, for as long as it lives.

Otherwise the child gets a pager thread, which asks the job for missing pages. Those are on the lenders, whose bytes change
only by a few events of [the line's state machine](cache-line-protocol.md): those that move its epoch. One check, where all
events pass, records which forks each such event spoils ([`forks.rs`](../crates/cache/src/services/forks.rs) has the rule).

- While a child is **protected**, an event that would spoil it waits. That lasts until the child calls `exec` or exits, or
  has slept or computed for a quarter of a second; 10 s at most. A job that exits waits as long.
- Writing back what was mapped *before* the fork spoils nothing, for the child has those bytes. So the parent goes on until it
  has turned its whole cache over, or drains a buffer, or frees memory that is on the lenders. We first meant to hold up all
  evictions; but `fork` itself may fault, and would then wait for room for ever.
- Later, the child still gets every line that the job has not changed. At one that it has, the child ends with status 78
  and a message. So it does when it has fetched half of `--local-memory`, as it cannot evict.

A grandchild inherits the child's pages and asks the job for the rest. The pager is made by a bare `clone`, so it also starts
after `_Fork`, `clone` and `syscall`, when the C library's locks may be held by threads that are gone. It has its own
descriptor table, since a child that closed the userfaultfd would read zeros.

## What we had not foreseen

- **Pages that were shared with a child will not move**, even after it has gone, until they have had a write fault. When a move
  fails on a line that lived through a fork, the cache makes those faults and tries again. That line's huge page may have been
  split, so its frame goes back to the kernel instead of slowing every later line.
- **glibc touches the heap in the child before it calls any handler:** the lock of each open stream, the state of the name
  service, and other threads' slots for keys beyond the first 32. There is no pager yet, so a missing page would become zeros for good.
  Streams and slots are allocated locally, and streams that are far anyway are kept mapped for the fork. For what is left (late keys under
  a program's own `malloc`, or the next glibc), the child compares its page tables with its copy of the cache's records,
  and ends with status 78 if it later touches a page that appeared too early. With jemalloc a test shows this happening.

## What it costs

With 256 MiB local and 768 MiB allocated, on a machine with a load of 130-150 on 32 cores; three runs, each the median of 41:

| | First design | Now |
|---|---|---|
| Until `fork` returns in the parent | 2.4-3.3 ms | 1.1-2.4 ms |
| `fork`, `exec` of `/bin/true`, `wait` | 4.5-5.5 ms | 6.1-6.3 ms |

A child is outside the budget, and keeps the pages that it inherited after the job has evicted them: up to one more
`--local-memory` for each child that stays. A job that never forks pays a few atomic loads for each change of a line's state.

# A forked child inherits what is mapped, and the job serves it the rest as it was

This is the design up to 0e2a4fd6. [A guardian](fork-guardian.md) has since replaced the instant, the server and the end.

## The problem

A child of `fork` must see the heap as it was at one instant, and most of the heap is not on the machine. Left to the
kernel, it reads zeros from every absent line. With `MADV_DONTFORK` it has no heap at all, so `exec` fails whenever `argv`
is there; and it is the *kernel* that reads `argv`, so no signal handler can help.

## Two designs that were wrong

1. The child inherited nothing, and fetched each page from its parent's forking thread, which stood still meanwhile. That forgot the other
   threads: 22 of 50 children saw two counters in a state that had never existed.
2. The kernel copied what was mapped, and the job held back its write-backs for a quarter of a second. A thread in the child fetched the rest,
   and ended the child at a line that had changed since. That [broke every pool of workers](bugs/pandas-process-pool-breaks.md), and the thread
   [kept the child's rights](bugs/forked-child-keeps-root-thread.md).

## Options

| Option | Verdict |
|---|---|
| Stop all other threads by a signal | Their `poll`, `epoll_wait` and `nanosleep` would fail with `EINTR`. |
| Write-protect all far memory until the child has gone | It deadlocks if a thread is stopped inside a lock that `fork` takes. Devices write past it, and the futex operations that write fail on it. |
| `UFFD_FEATURE_EVENT_FORK` | It needs `CAP_SYS_PTRACE`, and says nothing of what is on the lenders. |
| Copy-on-write slabs on the lenders | It saves the job a round trip for each line, and changes the protocol, repair and the ledger. |
| The kernel copies what is mapped; the job copies a line on the lenders before it changes it | Chosen. The others were rejected on paper. |

## How it works

The far range is inheritable only for the moment of a fork that we know of. So the mapped pages are copied at the same
instant as stacks and globals, and the kernel deals with pinned pages as it always does. **If far memory has never left
the machine that is all:** the child is an ordinary one, for as long as it lives.

**The instant.** The lenders' bytes change only by the events of [the line's state machine](cache-line-protocol.md) that move its epoch.
Each such event ticks [a clock](../crates/cache/src/lines/fork_clock.rs), which the kernel copies with everything else. So the child's copy says exactly which changes came
before the fork, and no thread has to stand still.

**The old bytes.** Before such an event, a line that some child still sees gets [a version](../crates/cache/src/lines/history.rs). That is free if the line is zeros, if
the child has inherited all of it, or if it is being freed with the rest of its slabs, which then simply stay. Otherwise the event waits
until [the keeper](../crates/cache/src/services/keeper/mod.rs) has copied the line to a new place on the lenders. Versions go when the last process that sees them exits or calls `exec`.

**The faults.** The child makes a userfaultfd, hands it to the job's server, and closes its own copy. Nobody can drop another
process's anonymous pages: `process_madvise` and `UFFDIO_MOVE` both refuse. So where the child has inherited nothing, it
[maps a file in memory](../crates/runtime/src/fork/child.rs) privately, its *window*. The server writes pages into the file, maps them by `UFFDIO_CONTINUE`, and cuts the oldest
out again. What the child writes becomes its own by the kernel's copy-on-write. A grandchild shares its parent's snapshot and window.

**The end.** A userfaultfd that is closed gives zeros, and the job may be killed. So [the gatekeeper](../crates/gate/src/children.rs) keeps a copy, and kills all of a
job's children if one faults after the job has gone. A job that exits first waits for children that are at work, and copies the rest of their
snapshots into those that stay. If the machine has no room for that, it ends with status 78. If a child cannot be served, the job ends with
status 78, and only then are its children killed, so the program never sees a worker vanish.

## What we had not foreseen

- **Pages that were shared with a child will not move**, even after it has gone, until they have had a write fault; and
  [the remains of a huge page not even then](bugs/fork-and-exec-ends-job-as-pinned.md). A line that lived through a fork may have lost its huge page, so its frame goes back to
  the kernel instead of slowing every later line.
- **An eviction may fail half way,** and put its pages back. A fork in between has missed them, and the lenders lack them. The line keeps a
  local copy of them for such a fork.
- **glibc touches the heap in the child before it calls any handler:** the lock of each open stream, the state of the name
  service, other threads' slots for keys beyond the first 32, and the stack, which may be a fiber's. Nobody serves faults yet, so a missing
  page would become zeros for good. Streams and slots are allocated locally, and whatever is far anyway is kept mapped. For what the next
  glibc may add, the job's own child compares its page tables with its copy of the cache's records, and the job ends with status 78 if the
  child later touches a page that appeared too early.

## Other people's tests

Each of these ran once or twice on the same machine as its lenders, with a heap larger than its budget, and gave its local results.

| Program | Budget | Meanwhile |
|---|---|---|
| CPython 3.11's `test_multiprocessing_fork`, `test_fork1`, `test_wait3`, `test_wait4` and `test_resource`: 395 tests, of which 37 skip themselves | 64 MiB | The heap was pushed out before each test, and a lender was killed |
| numpy's `test_read_write_bool_array` | 96 MiB | A thread of the parent kept writing, and a lender was killed |
| Redis's `BGSAVE` and the rewrite of its log, judged by their digests | 96 MiB | 50,000 writes during the save, and a lender was killed |
| nginx with three workers, as a daemon and not | 48 MiB | It reloaded its configuration |
| PostgreSQL under `pgbench`, with a new connection for each transaction | 48 MiB | It reloaded its configuration |

## What it costs

With 256 MiB local and 768 MiB allocated, three lenders on loopback, all on five cores of a busy machine. Each range is of three runs.

| | Second design | Now |
|---|---|---|
| Until `fork` returns in the parent (median of 41) | 0.6-0.9 ms | 1.1-2.1 ms |
| `fork`, `exec` of `/bin/true`, `wait` (likewise) | 2.8-3.7 ms | 3.4-5.8 ms |
| The parent overwrites the heap, with no child | 0.46-0.47 s | 0.42-0.50 s |
| The same while a child lives | | 1.3-1.8 s |
| That child then reads a byte of each page | status 78 | 1.5-1.8 s |

The first change to a line after a fork takes 2 MiB more of far memory, in two copies, until the child has gone. One thread makes all of
those copies, and one serves all children. A fork first writes back the lines that are dirty in part, beyond as many as would fill half of
the budget. Every job has four more threads, and sets four more sockets aside. A child is [outside the budget](../docs/reference/limits/processes.md).

# A worker adopts what it writes over its inheritance

**The problem.** A forked child's cache had only the addresses that its parent had never used. Whatever it wrote elsewhere stayed local: an inherited array,
the rest of an allocator's arena, a reservation that it opened, or its parent's break. With tcmalloc a worker was 524 MiB resident in a budget of 128.

## The design

The worker's cache takes over single lines below its own addresses. A thread counts the pages there that no other process shares. While they are more than half of what the cache may hold, it adopts the fullest lines:

1. The line gets a place on the lenders, as a ceded line. That changes nothing for the kernel.
2. Every page is made present and private, and the guardian stops serving the line.
3. A line of the window is a file's mapping, whose pages cannot be moved. It is write-protected, tested for the kernel's references, and replaced by a copy in one `mremap`.
4. The cache takes it back, like any ceded line.

Any call on an adopted line cedes it again, and the kernel then does what is asked. So the heap needs no record of inherited mappings. What a worker opens of a reservation, or maps anew,
is adopted at once as zeros, and is refused if the lenders are full. Its own children are served those lines from its snapshot.

| Decision | The other options |
|---|---|
| Line by line, when there are too many pages | A cache over all inherited addresses, backed by the snapshot. Each line would need a second source in its state machine, and each worker its ancestors' lists of mappings, whose locks a fork leaves held |
| The break goes on where it is | A new break for each worker is a few lines, but a program may rely on `sbrk` being contiguous |
| A timer on a small child's processor time notices that it writes | Starting a runtime at each fork costs 10 ms, and its threads forbid `unshare`. A signal from the agent would make a sleeping call fail with `EINTR` |
| The same timers hold the program's threads back during an adoption | Holding its faults in the guardian does nothing for pages that the kernel fills |

Both kinds of timer [corrupted small stacks, and are gone](bugs/childs-timer-overruns-its-stack.md). What follows was written with them.

## Results

Peaks of the processes' proportional sizes, sampled from outside, in single runs on a busy machine. A child and then a grandchild each write 160 MiB.

| | Budget | Over an array | In a reservation |
|---|---|---|---|
| Adoption alone | 96 | 179 | 150 |
| Threads held back; reservations adopted as they open | 96 | 145 | 94 |
| The same | 140 | 160 | 146 |
| The small child looks after each 4 MiB of faults, and not after a pause that grows | 140 | 143 | 146 |

## Costs

An adopted line takes 2 MiB on the lenders for each worker, until that worker ends, and counts against the quota. A small child takes a signal for each 4 ms that it computes.
A child that has a sixteenth of the budget to itself becomes a worker, with a job's limits, although it has allocated nothing.

## What stays local

Lines with a page that is protected, locked, a thread's stack, a robust mutex or in the kernel's use; lines beyond 4,096 separate runs; and all, if the lenders are full.
No timer is used if the program may have small stacks, so such a child becomes a worker only when it allocates. The job says so if it is then over its budget.

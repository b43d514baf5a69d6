# The budget holds metadata, page tables and sockets too

## The problem

A test from outside broke `--local-memory 48MiB` (49,152 KiB) in two ways.

| The program | Peak resident, KiB | Page tables, KiB | Now |
|---|---|---|---|
| allocates 4 GiB in 16-byte blocks, and frees every other one | 54,756 | 284 | 42,140 and 272 |
| touches one page of every 2 MiB of 5,000 MiB | 42,220 | 10,184 | 41,672 and 2,500 |

The janitor did see the first coming, but the cache had nothing left to give: the bitmaps alone were 32 MiB. It never looked at the
second. Nobody looked at sockets either. Sampled from outside, the core jobs' held up to 17 MiB, of a slack of 20 (4 GiB in 328 MiB),
and nothing but a third of the budget bounded the prefetched lines that could wait there.

So we listed all that grows and cannot be evicted. The list, with the remedy for each, opens `crates/cache/src/budget/footprint.rs`, and
[sizing](../docs/jobs/sizing.md#what-else-is-in-the-budget) has the figures at the target. Those are arithmetic; nothing of that size was run.

## Bitmaps

`free` cannot fail, and a random half of the slots cannot be described in less than a bit each. Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse allocations whose bitmaps might not fit | It refuses programs that never free, for a case that is rare. |
| Compress them | It would mend "every other block", and not the kind. |
| Forget frees past a limit | A silent leak of the lenders' memory. |
| Keep them in the free slots | A loop's buffered stores to a block may drain after its `free`, and each free would fetch its line. |
| **Keep them in a far object, past an eighth of the budget** | The cache evicts them like any data. At 8% local the worst case fits in the eighth, so nothing changes there. |

The price is that `free` may now fault, with a size class locked. That is safe, as faults are served by threads that never use the heap.
Room for it is [reserved as spans are made](attack-on-the-cluster.md). If the lenders were full even then, the bitmap stays local and is measured like a stack.

What remains local is at most about 2 KiB for a line. That may take a third of the budget, and then allocation is refused. The rule counts
lines, and does not measure, so that a program is refused always or never. Records and bitmaps are announced before they are made, and
their maker evicts for them: a 600 GB allocation makes 86 MB of records at once, which the janitor would see too late.

## Page tables

A line that is mapped in part needs a table of 4 KiB, even for one page. Measuring `VmPTE` keeps the true sum within the budget, but a user
adds `VmHWM` to a later `VmPTE`, and the resident peak may be long past. So split lines are also limited in number, to tables of a
fortieth of the budget. At 8% local that is every line; at 2% it is a quarter of them, and a job whose hot pages lie in more lines than that
faults on them again. Up to a budget of 2 GiB the tables fit in the slack, so even the user's sum holds.
Reserving a table for each committed line would have cost every job 2.4% of its budget; the core jobs use 0.3%.

Our wrong guess was that evicted lines leave no table behind. A huge page takes its table along, but with huge pages switched off, 2 GiB of
heap left 4,396 KiB. Eviction now drops the table, and 340 KiB are left.

## Sockets

The janitor sums `SO_MEMINFO` over our sockets, 128 of them a tick on average. That comes too late for a burst, so both directions are bounded too.

- **Replies.** The prefetches in flight share one window, two thirds of the slack. The rest wait in their lanes, and whoever needs one sends it at once.
  We did not charge bytes in flight to the budget, since most are not in a socket: the median held was 0.3-4 MiB.
- **Writes.** A send buffer has a 256th of the budget. At first writes had no window for the whole job, as those to one silent lender would fill it and stop all others.
  [Now they have one](bugs/budget-exceeded-by-socket-buffers.md), with a little for each lane beyond it, and smaller buffers.

This is not a proof: each waiting thread may have a line beyond the window, and every send buffer may be full at once. What is measured beyond the
sockets' share is taken from the cache for a second or two, and a job that is ever measured over its budget says so.

That bound did fail. A generated program (seed 400218) reached 49 MiB of 48 on an overloaded machine, with 8 MiB in sockets. Four scanning threads
under `SIGSTOP` give the same figures (`replies_that_four_threads_do_not_take_stay_under_the_least_cap`), so we take the cause to be lines that were asked for by threads which then lost their cores.

| Option | Verdict |
|---|---|
| **Count each reply before asking for it** | Chosen. Alone, it would take up to 8 MiB of the 30 that such a job has for data. |
| Make demands wait for the window | A thread would depend on one that has no core. Not built. |
| **A receive buffer has a 128th of the budget** | Chosen too, and [later made smaller, for more budgets](bugs/budget-exceeded-by-socket-buffers.md). With it alone, the test's peak is 42 MiB. Four scans of 512 MiB in 48 MiB take 1.03 s, against 0.93 s (medians of five). |
| The same with a 256th | The same peak, and 1.10 s. |

Larger budgets keep their large buffers, which a network with a long round trip needs. See [the bug](bugs/budget-exceeded-by-socket-buffers.md).

## What it costs

The slack is as it was up to a budget of 620 MiB, and at most 32 MiB larger above. Page tables now come out of the cache's share: 1 MiB of 328.
At 4 GiB in 328 MiB with 12 lenders, two runs each, alternating, before the limit on send buffers was added:

| GB fetched | 4 threads, before | after | 16 threads, before | after |
|---|---|---|---|---|
| join | 9.52, 9.82 | 9.66, 9.99 | 10.12, 10.16 | 10.12, 10.14 |
| rollup | 14.17 | 14.17 | 14.17 | 14.17 |
| pagerank | 22.63, 22.69 | 22.51, 23.21 | 22.83, 23.27 | 22.71, 22.73 |

The machine was busy, and times varied twofold, so **the cost in time is not known**. Pagerank was slower in three pairs of four, and we suspected the window.
Three more runs of each setting did not bear that out: it took 33-35 s of processor time with neither bound, 32-35 s with the window, and 32-36 s with the small send buffers.

## The second program no longer fits its first cluster

It was found on four lenders of 3 GiB, and is now refused there. That is needed. It allocates 5,000 MiB and may write all of it. Once a lender is
lost, every write must again be held twice: 10,000 MiB, on three lenders that have 9,216. That cluster can grant at most 4,608 MiB.

## The rest of the process

In 48 MiB, `lists.cpp` has about a line to spare, so every megabyte of code and metadata shows. That part grew from 7.7 MiB to 9-10. By `smaps`,
the runtime's code is 0.5 MiB larger, and five more threads take 0.2. The remainder is in glibc's arenas, one for each of our threads, which stay at their
largest size: 2 MiB of them was free at the exit. Each figure below is the median over a run, for three runs on an overloaded machine.

| Tried | MiB | Kept |
|---|---|---|
| Sending reports without holding their text | 9.1-10.1 | Yes; a gain was not shown |
| `malloc_trim` each second | 9.0-9.7 | No |
| Counting lines that come and go during a measure. Our guess was that they made it too high | 9.7-10.4 | No |
| Unmapping the dynamic linker's tables after the start | 0.25 less, in one run | No |
| **A fixed threshold for trimming, and no padding** | 8.2-9.6 (12 runs) | Up to a budget of 64 MiB. Its cost in system calls was not measured, so larger jobs do without |

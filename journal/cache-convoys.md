# Sixteen threads write no faster than four

**Problem.** `rollup` generates its table at 6 GB/s with 4 threads and 12 lenders, and at the same 6 GB/s with 16 threads and 16 lenders.
In the second case the job's threads mostly wait, and yet the lenders are less than half busy. All figures are for that phase at 12 GB, in seconds,
on the older EPYC. Rows of one group ran alternately; the groups ran on different occasions, some of them noisy.

| Change | With | Without | |
|---|---|---|---|
| 14 MiB in flight for a cursor, not 5 | 2.00-2.31 | 2.10-2.46 | |
| No credits | 2.21-2.31 | 2.10-2.46 | |
| One partner for a lender, not three | 1.82-2.02 | 2.10-2.46 | It is [paid back at a kill](store-fencing-and-repair.md). |
| No relays | 1.46-1.55 | 2.10-2.46 | But with 4 threads 0.85-0.97 against 0.74-0.77, and twice the job's traffic. |
| Stores past the lender's caches (0832912) | 2.10-2.46 | 2.26-2.39 | The copy's samples fell from 938 to 552, of 10,400. Removed. |
| No relay where the lender's queue is long (05008f4) | 2.38-2.95 | 2.09-2.71 | A thread's own burst makes a queue, so 4 threads lost 12%. Removed. |
| The same, paid for with the thread's idle time (c67a342) | 2.24-2.41 | 2.22-2.70 | On top of the next row, 1.77-1.94. Removed: 6% of one phase. |
| **Another order of the pairs at each turn** | **1.98-2.01** | 2.16-2.52 | `pagerank` generates in 0.92-1.00 for 1.12. No cost with 4 threads. |

**The wrong guess** was that the lenders were short of cycles or of memory bandwidth. The delays that they report, sampled on another machine, said
otherwise: at one moment some lenders had queues of 10 to 50 ms, and others of 0.1. Every object was striped round robin, so all threads
visited the pairs in the same order; and a lender shares its time fairly, so threads that meet there leave together, and meet again at the next.

**The choice.** Each turn through the pairs has its own pseudo-random order. It costs nothing at run time, as a line's place is worked out once.
The shuffle wins back about two fifths of the gap to direct writes. We do not know what makes the rest.

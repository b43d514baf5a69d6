# A budget falls only to a size that was measured

**The problem.** `farside budget` granted an order if the job's processes said that their caches held enough to evict. Six tests from outside each found something that this left out:
pinned lines, twice; what workers share; children's windows; the pool of small blocks; and a running loop's buffers. The command succeeded, and the job then ended, or kept several times its budget in silence.
Half of them had a second cause, a copy of the first budget in each program's settings.

## The design

| Figure | Who goes by it | When it falls |
|---|---|---|
| The budget | Shares, windows, the heap's allowances, buffers | At the order |
| The bound | Warnings | When the job has been measured to fit |
| The highest budget | Refusals: the heap's metadata, `MAP_32BIT`, vast mappings | Never, so no order makes a call fail |

The agent lowers the budget, and looks at all processes every 50 to 500 ms. The order is met when two looks in a row find the job within it, with room for a cache of 16 MiB beside what stays.
If the size has not fallen by 1 MiB for 5 s, the budget becomes the highest size of that time plus such a cache, and the command fails. A running process that has lines left to evict gets 30 s.
A ceiling's giving back goes the same way, and one that stops short is tried four times as seldom.

## Options

| Option | Why not |
|---|---|
| Publish pinned bytes, and keep predicting | A line is known to be pinned only once its eviction has failed. And the next holder would be forgotten too |
| Let the cache overdraw up to the bound during an order | A third figure in each cache, to spare a job 5 s of crawling after an order that cannot be met. With [pinned memory conceded](bugs/pinned-memory-ends-the-job.md), nothing can end it |
| Count stuck lines as a process's fixed size | Direct I/O keeps lines stuck for moments, so a step's share would ratchet up to the whole budget |
| Answer at once, and correct the budget later | Whoever lowers a budget starts another job when the command returns |

**A wrong guess:** that the agent's running figure for small children would do. It counts a child only from its second look, 200 ms or more, and an order was "met" beside a window of 190 MiB. Each look of a lowering now reads them afresh.

**Another:** that a worker's inheritance can never go. With one worker it does, as the pages become its own when the parent evicts them, and it then adopts them.

## What is still sized at a program's start

The shared cache, the sockets' buffers, the number of fault handlers, the addresses of the pool and of the break. None can break an order: they are measured, or give their memory back.
But a shared cache that was sized for many cores may not fit a budget that has fallen far, and its loops then go by page faults. To shrink it, its clock hand could skip the ring's last blocks, which keeps tags unique. That is not built.

## Results

Each was lowered to a sixteenth while it ran, raised, and lowered again, with TLS on four busy cores. All twelve orders were met, and every job ended with status 0.

| Program | Lowered to, MiB | Size before, MiB | Seconds for the command | Peak in the next 2 s, MiB |
|---|---|---|---|---|
| A Python dictionary | 96 | 362, 350 | 0.6, 0.7 | 78, 78 |
| numpy | 100 | 502, 504 | 0.9, 0.7 | 81, 81 |
| polars | 150 | 516, 649 | 0.5, 0.6 | 123, 125 |
| DuckDB | 150 | 971, 954 | 1.3, 0.5 | 128, 126 |
| A script with `sort` | 100 | 234, 281 | 0.6, 0.4 | 73, 77 |
| A pool of two that read | 200 | 536, 934 | 0.7, 0.8 | 189, 154 |

## Two leads

- **polars refused memory under a ceiling** did not repeat: a join with a stock peak of 764 MiB, beside 1.5 GiB of room. But from 100 MiB it had not ended after 60 s. Beside a build on the same cores it took 440,000 faults in 70 s, and was never called thrashing, so its budget never grew. That is so before this change too.
- **`budget-falls-far`** held, and fetched 11.3 GB in one run, with 22% of its inserts on page faults. So that share is not why it fetches more than the 6.1 GB of b145d9d3. The last 3 GB came after the inserts had all but ended. The cause is still unknown.

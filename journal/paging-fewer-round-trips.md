# Fewer round trips for stock engines, and room from their code

## The problem

After [paging by the run](paging-by-the-run.md), stock DuckDB and polars took 3.0 and 3.3 times as long as all-local, and two joins took over 20 times. The mark is 2.5.

Unless it says otherwise, figures are for `bench/jobs/tpch` at 3 GiB in 420 MiB, with 3 threads on 3 cores and 2 lenders. The machine was so busy that one setting took from 7 to 12 s, so **believe the counts.**
Bytes vary by 3% from run to run, and faults by 10%.

## Where the time goes

Seconds in the handlers, in one run each.

| | DuckDB | polars | For each GB |
|---|---|---|---|
| The engine's own code, for comparison | 9.5 | 4.8 | |
| Waiting for replies, and receiving them | 8.3 | 6.1 | 125 µs for each run of pages |
| `UFFDIO_COPY` | 3.3 | 2.7 | 0.5 s, of which copying is a tenth; the rest is getting and charging pages |
| Dropping clean runs | 1.3 | 1.0 | 0.25-0.35 s |
| Moving out and sending dirty pages | 2.9 | 1.7 | 0.3 s in whole lines, 0.6 s in runs |

**The roofline:** with today's bytes and no wait at all, the last three rows and receiving would still take as long as the engines' own code. So about 1.8 times is this design's floor here, and only fewer bytes go below it.

## What was kept

**Code gives its room to the heap.** Of a budget of 328 MiB, the mapped pages of DuckDB, Arrow and Python took 109: most had run once, or lay in the same large folio as code that had.
They are now [paged out a few times](../crates/governor/src/paging/files.rs), and what is in use comes back. In TPC-H 19 MiB did. It does not work while another process has the same libraries mapped, and the next process to start reads them from the disk.

**A fetch is a set of pages, with margins.** A log of fetches showed that many of DuckDB's were for a few pages just before an extent or in a gap, and that polars paid again wherever a handler's buffer or a line ended.
Two buffers now take turns, so a fetch may be as long as its extent, and it goes on in the next line if that looks the same.

**The guard against thrashing spares a small table.** It had stayed on from one phase to the next, and polars fetched 20 lines by 45,000 single pages. Only a job that goes on thrashing loses that exception.

**Idle handlers share a sweep's read-ahead,** whose depth follows how often its thread has had to wait.

| Step | Job | Before | After |
|---|---|---|---|
| Paging out code, with [exact ghosts](bugs/many-cursors-make-tables.md#a-second-cause); not measured apart | A join and groups in polars, 2 GiB in 328 MiB | Not done in 50 s and 862,000 faults | 20 s; 252,000 |
| | DuckDB: MiB for lines; read; written | 300; 6,079; 5,587 | 318; 5,868; 5,315 |
| Sets, long fetches, the next line and the exception | polars: thousands of faults; MiB read | 38-48; 5,370-5,500 | 23-26; 5,400-5,750 |
| Going on in the next line, by itself | DuckDB: thousands of round trips | 37.4 | 36.5 |
| Margins, by themselves | The same; and MiB read | 44.1; 5,578 | 33.5; 6,017 |
| Shared read-ahead, by itself | A many-to-many join in pandas: seconds in faults; in all | 2.2, 2.1; 5.3, 5.2 | 1.5, 1.5; 5.0, 4.3 |
| All | The join in polars | As above | 9.4 and 17.1 s; 37,000 and 55,000 |
| | The same in DuckDB, 3 GiB in 328 MiB | Not done in 60 s and 1,223,000 faults | 25 s; 155,000 |
| | polars at 6.25 Gbit/s and 100 µs | 12.1 s | 9.2 s |
| | **Not tuned to:** a filter, a join and groups in pyarrow, in 256 MiB. All-local it takes 3.4 s | 8.9, 10.2 s; 6,330 MiB read; 32,000 faults | 9.0, 8.9 s; 5,060; 20,000 |

With 260, 328, 400 and 500 MiB the join in polars takes 116, 55, 22 and 7 thousand faults.

## What failed

**Keeping a handler on its thread's core.** A third of a fault's time is spent on waking the handler and the thread, so this seemed sure to gain. It did not, for the second time.
These ran four at a time on a quiet machine, at 4 GiB in 520 MiB, each with 4 threads and 4 lenders on cores of their own. The switches are in commit b44bf3f7.

| Seconds, in three runs | DuckDB | polars |
|---|---|---|
| Before any step of this page (1229e506) | 21.8, 20.3, 20.1 | 14.2, 12.8, 10.9 |
| **With them** | 18.6, **23.1**, 17.3 | 13.2, 10.6, 10.8 |
| And evicting while a reply is on its way, and spinning for it | 21.6, 18.6, 17.2 | 12.1, 12.2, 11.8 |
| That, with one pinned handler for each core, which never sleeps | 20.6, 19.1, 16.3 | 12.1, 12.0, 12.8 |
| That, with all work done before the thread is woken | 18.6, 21.1, 17.3 | 12.8, 11.6, 12.0 |
| That, at idle priority | 20.0, 19.5, 18.1 | 13.4, 12.6, 12.2 |
| Only polling for longer | 19.3, failed, 17.8 | 12.3, 13.0, 11.4 |
| Only batch priority | 19.0, 17.9, 17.2 | 12.7, 11.6, 11.8 |

So the medians fell by 8% and 16%, which is within the spread, and 4 to 12% more was read.

**One DuckDB run of those 21 with the new steps ended early, most likely because its lenders were full.** It had read three quarters of the usual bytes, and its message and status were not kept.
We first ruled a refusal out, as we had seen those only in the last report. It did not recur in 27 runs of b16defdb, but [it did later](#attempts-to-break-it).

| Also tried, on DuckDB | Result | Commit |
|---|---|---|
| Fetching the line's other extents that have the same look and length | 5% fewer round trips, 12% more read | d68cd49b |
| Closing gaps of up to 64 pages, not 24 | 13% fewer round trips, 23% more read | The same |
| Pages that a scan has only read leave 4 times sooner; 16 times | 4% less read; 4% more | 02d1b426 |
| Ghosts that last twice as long; no reserve for runs; only runs of 7/8 of the oldest's age leave; a degree of heat counts 3 times, not 8 | None gained more than chance | The same |

On paper, moving pages in and out instead of copying and freeing them saves about 0.5 s for each GB. But each move interrupts all of the job's cores, which would cost more than that with 16 threads.

## Attempts to break it

**The early end recurred** in one of 7 runs of b44bf3f7 with longer polling, at the same size and on like lenders. An allocation of 10 MiB was refused, with the usual message, and DuckDB raised its error for that.
It was in `best_customers`, the last report but one, which spans 69 to 86% of the bytes read. By [the rule](../docs/jobs/sizing.md#lenders-memory), four lenders of 3,800 MiB hold a heap of 5,430 MiB.

| Four lenders of | Local | Runs | Had a refusal | Died of it | MiB of heap at the peak |
|---|---|---|---|---|---|
| 3,800 MiB | 7 GiB | 16 | 14 | 0 | 5,316-5,490 |
| 3,600 MiB, for a heap of 5,140 | 7 GiB | 7 | 7 | 0 | 5,092-5,176 |
| The same | 520 MiB | 6 | 5 | 2, one in `best_customers` | 5,158-5,248 |

So the trial stood at the cluster's limit. DuckDB mostly survives the refusal of a large block. That the first run died in this way is an inference.

**What held,** with no wrong answer and no panic:

- 58 runs of DuckDB at 1 GiB in 220 or 300 MiB, on roomy lenders; and one at 4 GiB with a lender paused for its last two reports.
- 27 new seeds of `heap_fuzz`, and 53 of a program whose 2 to 16 threads touch the start of an extent and at once discard, protect, resize or unmap it, or fork. Budgets were under 270 MiB, on 5 cores and on 32.
- One run in which all lenders were paused beyond `--unreachable-timeout` just after a fault's first piece. The later pieces stayed unmapped, the job went on, and it read them rightly afterwards.

Reading `runs.rs`, `sweeps.rs` and the paging out of code found no race. **Not tried:** paging out data files under load.

## What is left

- **The marks of 2.5 times and 14 GB written are not met,** to judge by these gains. Nothing was run at full size or with 16 threads.
- A fault still takes the budget's lock. Each move of dirty pages takes the address space's lock for writing, and each dropped gap interrupts every core. Those are the suspects with 16 threads.
- A fault on a page that is being written back waits for that: a tenth of DuckDB's time in faults.
- The local pool holds 34 of DuckDB's 420 MiB, whether or not they are in use.

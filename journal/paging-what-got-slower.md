# What got slower in the pager, and what a line costs

## The problem

The manual had stock DuckDB at 3.2x for 3.0x, polars at 2.88x for 2.8x, and `pandas_many_to_many` at 3.35x for 2.65x. None of those pairs had been timed alternately.
Two runs also suggested that a lowered budget had become slower.

Figures are for 2 GiB in 300 MiB, with two threads on two cores, and four lenders in the clear on two more. The same run took up to half as long again on this crowded machine, so **believe the counts.** Like runs differ by 3% in those.

## The engines read more

| Alternately | 902e5cdf | b145d9d3 | After this page |
|---|---|---|---|
| DuckDB: GB read | 3.89, 4.05, 3.85, 3.98 | 4.44, 4.36, 4.42, 4.41 | 4.29, 4.23 |
| Seconds, in the two quietest rounds | 11.3, 11.5 | 10.7, 11.3 | |
| polars: GB read | 3.42, 3.29, 3.51 | 3.45, 3.66, 3.70 | 3.39, 3.32 |
| `pandas_many_to_many`: GB read | 4.97, 4.90, 4.93 | 5.16, 5.08, 5.13 | 5.02, 5.00 |
| Seconds | 6.3, 5.5, 5.3 | 4.8, 6.0, 4.0 | |
| Processor seconds | 8.8, 7.5, 7.5 | 6.7, 8.8, 5.7 | |

The last column was not run alternately with the others, and its times are from a busier moment.

**`pandas_many_to_many` is not slower.** Its 2.65x is [a figure](driver-python-budget.md) from before 902e5cdf, and the two builds' profiles match item for item.

**The engines' bytes are a real loss,** and come from the two rules that [gave long streams and filled tables whole lines](paging-sweeps-and-tables.md). That page found the engines unmoved, from single runs.
With switches, DuckDB read 4.37 GB with both rules, 4.11 without the first, 4.06 with no tables, and 3.79 with neither.

- **A table is fetched twice:** by runs until it is three quarters full, and then whole. An engine's hash table is often done with by then. Now a thread that also reads on makes a table only of a line that has come straight back.
- **An engine's long streams end soon after they have become sweeps,** and the lines that were read ahead are wasted. Now a thread that seldom sweeps may go four times as far by runs.

| One run each: GB read | DuckDB | polars | What it costs elsewhere |
|---|---|---|---|
| Before | 4.21 | 3.71 | |
| Tables only of lines that have come back | 4.13 | 3.39 | Nothing: `bincount` into 84 MiB took 3,602 and 3,680 faults, for 3,665 and 3,624. With no tables it took 4,600, and a tenth longer |
| Four times as far by runs, for every thread | 3.99 | 3.60 | With the row above, `pandas_many_to_many` took 4,316 faults for 3,744. Not kept |
| Both | 3.95 | 3.43 | |
| **Both, the second only for threads that seldom sweep** | 4.29, 4.23 | 3.39, 3.32 | 3,846 and 3,883 faults |

So polars has its bytes back, and DuckDB only a third of them. No gain in time is shown.

## The lowered budget

**`forward_star` is not slower.** At 64 MiB in 48 it took 3.9, 3.7 and 3.1 s at b145d9d3, and 3.7, 2.9 and 2.8 s at 713d97fa, alternately, with the same bytes and no loop off its plan.
At 512 MiB we too saw 86 and 211 s, and then found that the second run had shared its cores with a build.

**The scenario with thrashing inserts does move more:** 6.1 GB in 123 s at b145d9d3, and 10.4 GB in 160 s at 713d97fa, in one run of each, side by side. Its budget falls before any work, and its first five inserts took 78 and 73 s.
The rest took 41 and 83 s. Its containers exceed the budget by about 30 MiB, so the loop crawls in either way: 11 to 18 µs an iteration on its plan, and 25 on page faults.
The newer build ran 46% of the iterations on faults, and the older 28%. That points at the governor's choice, and not at the lowering or the pager. It does not single out a commit.

## What a line costs

Processor seconds in the handlers, from one profile each at 713d97fa. The sweeps are those of `pandas_many_to_many` in the clear, and the runs are polars' with TLS.

| | Sweeps: 5.1 GB read, 2.8 written | Runs: 3.6 GB read, 3.1 written |
|---|---|---|
| The program's own code, for comparison | 2.3 | 3.8 |
| Packing and checksums | 1.0 | 0.7 |
| Sockets, the store and the cipher | 1.0 | 1.8 |
| Polling, and entering the kernel | 0.9 | 1.7 |
| Fingerprints | 0.7 | Under 0.05 |
| Moving, protecting and zeroing | 0.4 | 0.3 |
| Copying small pages in, and dropping them | 0.25 | 1.9 |
| All | 5.0 | 7.7 |

A swept line costs about 1.3 ms each way, of which the pager's own part is a quarter. In the tuned core jobs, the handlers and all mapping together are under a tenth of the job's processor time, and in `rollup` there is no fault.

Half of a sweep's stalls are for a line that is already on its way. These were tried against that, behind switches that were not committed. Each figure is the run's seconds over its processor seconds, which cancels the machine's speed.

| `pandas_many_to_many` with TLS | Three alternate runs |
|---|---|
| Unchanged | 0.73, 0.73, 0.74 |
| Asking for the lines ahead before the wait, not after it | 0.70, 0.72, 0.72 |
| Eight handlers, not four | 0.74, 0.72, 0.73 |
| A handler gives up its turn to read ahead before it cleans | 0.70, 0.73, 0.69 |
| All three | 0.77, 0.75, 0.72 |
| Handlers never poll for faults | 0.71, 0.72, 0.73 |

None was kept. They may matter with more cores than two.

## What stands in the way of 2.2x

- Three quarters of the engines' stalls are faults on runs that must be fetched, at 0.3 to 0.6 ms each. Only a prediction of the next extent would hide those.
- A fault on a whole line that is being written back waits 4 to 7 ms, and one that makes a table 3 to 4 ms. Together they are 8 to 11% of the stalls.
- A clean line's fingerprints are a seventh of a sweep's handlers. They go only if the kernel can move a page write-protected.
- Nothing here ran with more than three threads, so the locks and shoot-downs of [sixteen](paging-with-sixteen-threads.md) are as they were.

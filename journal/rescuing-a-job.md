# Rescuing a job that has met a cliff

## The problem

Tried as a new user would, a polars step that lacked at most 160 MiB went from 2x to over 19x, on a machine with gigabytes free. A running job's budget could not be raised, and no message said how much would do.
The first advice was `farside tune --packages`, which leaves polars, pyarrow, DuckDB and igraph alone. `farside status` showed that the job was stalled, but not where.

All runs below are single ones, with 2 threads and three lenders on loopback, on cores with a load of two to four times their number. Trust the counts before the seconds.
They counted every fault, where the pager now counts only those that wait.
The jobs imitate public reports of running out of memory, at 1 GiB of input.

## Changing the budget

A process's share of the budget could already move, for scripts and pools. Only its top was fixed, by the addresses of the cache's frames. Those now cover the machine's memory, which costs no memory.
The sockets, the number of fault handlers and the local pool stay sized for the budget at each program's start.

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| How does the order travel? | Through etcd, like a cancellation; the job's entry answers | The agent's port needs no watch, but NAT hides it |
| Its name | `farside budget` | `farside resize` is for lenders, and a job's name can look like a host's |
| An order that cannot be met | Go as far as possible, and fail | Refusing it whole leaves a thrashing job with nothing |
| Orders that are given at once | Each has a key of its own and an answer of its own, and the agent does the adding | At first one key held the latest order, as a sum that the command had made. Four `+100MiB` then added 200, and two were never answered |
| A lowering under a ceiling | It removes the ceiling, unless it names one | At first the ceiling stayed, and a job that thrashed was back where it had been within a second |
| Which budget do the statistics give? | The highest | With the last, a peak could exceed it although no bound was broken |

## How much is lacking

[The pager](../crates/cache/src/lines/shortfall.rs) lists the lines for which threads have had to wait in two different half seconds of the last five, and adds up what they lack at one moment. The warning adds an eighth for the budget's own reserves.
A fault pays one reading of the clock, under a lock that it takes anyway.

| Not chosen, by reasoning | Why |
|---|---|
| The mean distance between a page's eviction and its return | By Little's law that is exact, but only once the absent pages have all turned over: two minutes for 10 GB at 20,000 faults a second |
| The pages' ghosts | They reach back one budget, so they know nothing of a table that is three times as large |
| What each line lacks when it faults | A line that is fetched whole then lacks all, so the sum is the table and not its absent part |
| Addresses from the sampler | 500 samples meet too seldom among thousands of lines |

| Job | Budget, MiB | The warning's figure | What was then tried |
|---|---|---|---|
| scipy's clusters, in `numpy.unique` | 160 | 108; in other runs 166, and 67 with the present count | 137,000 faults in a minute, unfinished. With 76 more: 9,000, and still a warning. With 140 more: 5,400, and none |
| polars' group-by on long text | 200 | 196 | 32,000 faults. With 137 more: 3,400. With 255 more: 2,600. Both still warned, for 3 and 5 s |
| DuckDB's counts of users | 160 | 32, 35, then 112 | With a ceiling it grew to 925 MiB |

So the aim of 30% is met for one run of scipy's, but not from run to run, and is not shown for the others. The figure is what is lacking *now*. DuckDB's table grows as it is filled, and no record of faults can tell how large it will be.
Crowded cores also make a few thousand faults look like thrashing, which blurs where it ends. A table of more than some tens of GiB has too few faults in each line to be seen whole.
Tuned loops that miss in the shared cache or in a gather do not fault, so they get no figure.

## Growing under a ceiling

That is why [growth](../crates/supervisor/src/agent/growth.rs) does not rely on the figure. While the job thrashes, its budget is what it uses plus a quarter, or plus five quarters of the figure if that is more.
Adding to the *budget* would have run to the ceiling, as the verdict lags by seconds; what is *used* rises only as fast as the job needs it.

| Job | Fixed at 160 MiB | From 161 MiB, with a ceiling of 2 GiB |
|---|---|---|
| scipy's clusters | Stopped after 61 s and 137,000 faults | 14 s, 4,100 faults, a peak of 359 MiB |
| DuckDB's counts | Stopped after 60 s and 260,000 faults | 19 s, 30,000 faults, a peak of 933 MiB |

A full cache does not show whether its pages are still wanted, since hits are not seen. So a calm job gives back half of its loan as a try. One that fails costs about five seconds of thrashing, and makes the next wait four times as long.
What the machine can spare is read twice a second, and bounds the budget each time. So jobs that have counted on the same free memory shrink again as they fill it.

## Where a job is

The agent looks up one sample every two seconds, or has `py-spy` take one look, and the answer rides on the entry that it writes anyway. Looking up all samples, as `--stats` does, would keep `py-spy` reading twenty times a second.
Asking the agent only when somebody calls `farside status` would cost nothing meanwhile, but needs its port, and a second for Python. A step is named as `ps` names it, since arguments may hold secrets.
A native program that never waits for far memory has no samples, and so no line: stopping a thread to look would interrupt its system calls.

## A forecast for the real input

`farside rehearse --scale` multiplies the time of each run, and the part of its budget that holds data. We rehearsed three scripts of `bench/python` at 400 MB, and then ran each at 4,000 MB in the budget that it had named.
These are single runs, on 16 cores of their own on a busy machine.

| | Budget, MiB | Seconds: forecast, real | Error | `--reserve` by plain scaling | By the present rule | Real |
|---|---|---|---|---|---|---|
| `numpy_sort` | 787 | 31, 22.1 | +40% | 5,080 | 5,080 | 4,108 |
| `pandas_orders` | 1,110 | 32, 31.5 | +1% | 13,740 | 7,145 | 6,380 |
| `pandas_many_to_many` | 1,277 | 18, 7.4 | +140% | 15,000 | 5,969 | 5,066 |

The last rehearsal took one second, mostly to import pandas, and the verdict says that this is too short. Two errors cancel in the second: its all-local time grew 15 times, and its slowdown fell.

**A wrong guess:** that the reservation grows with the input. Arrow's allocator maps a GiB at once, and ten times that was asked for. Now only as much as one and a half times the data is scaled.
That rule was chosen on these three jobs, and its column is computed from their rehearsals. Two rehearsals of different sizes would tell the fixed part from the rest, but a user seldom has two inputs.
That rule named too little for other jobs, and [has been replaced](forecasts-that-hold.md).

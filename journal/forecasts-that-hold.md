# Forecasts that hold

`farside rehearse --scale` names a budget, a reservation, lenders and a link. [Its first rule](rescuing-a-job.md#a-forecast-for-the-real-input) was fitted to three jobs, and on others each of the four was too small.
A figure that is too large costs memory, and one that is too small costs the night. So wherever one size cannot tell, the rule now errs on the large side.

## The rule, and what else was weighed

| Figure | Now | Not |
|---|---|---|
| Reservation | All of it grows | Only 1.5 times the data, which spared jobs Arrow's idle GiB, but [ended pandas](bugs/forecast-reserves-too-little.md). Two rehearsals would tell the fixed part, but need a second input |
| Growth of sizes | The next power of two | The scale itself. The doubling job below used 1,666 MiB, and that would have named 1,278. It costs up to twice the memory, and a third at these runs' scale |
| Budget | What was meant for data and mapped files grows, or what the data was seen to hold if that is more | The budget less the peak of resident files, which [took an input for code](bugs/forecast-takes-a-mapped-input-for-code.md) |
| Link | Twice the mean of reads plus one copy of writes, from the lenders' counters | The greater of the two directions: a job that fills and then scans pays for each in turn |
| Lenders | 2.3 times the reservation | 2.1, which the rule for sizing does not allow on four lenders |

**What it cannot tell.** The verdict said "cannot tell" in three cases, and forecast all the same. With little data it now names nothing.
The other two were a run of under a second, and a slowdown over 3x. Both make the time too long, if anything: start-up is multiplied, and what did not fit may not grow. So those get a forecast, and the runs below have both kinds.

## Runs of what it names

Eight jobs were written after the rule, and rehearsed with `--scale 3 --deadline 60s`. Each then ran three times the input with the named budget and reservation, on five lenders of a quarter of the named size each, with `--job-bandwidth` at the named link.
These are single runs with TLS, on four cores that lenders and other work shared.

| Job | Local s, slowdown | Budget, MiB | Reserved MiB: named, used | Gbit/s | Seconds: forecast, real |
|---|---|---|---|---|---|
| Three spawned pandas workers | 2.0, 3.5x | 1,002 | 3,008, 1,220 | 14.1 | 22, 6.6 |
| Three forked workers scan an inherited array | 0.7, 7.7x | 679 | 1,440, 970 | 4.9 | 17, 15.5 |
| numpy looks rows up in a file that stays mapped | 1.2, 2.1x | 585 | 1,360, 888 | 5.3 | 8, 4.8 |
| numpy fills arrays that it never reads | 2.0, 1.8x | 164 | 1,496, 990 | 4.3 | 11, 8.3 |
| DuckDB's group-bys | 1.1, 2.5x | 246 | 2,192, 1,304 | 6.7 | 9, 6.7 |
| polars' filters and group-bys | 1.3, 3.7x | 330 | 3,552, 2,144 | 16.1 | 15, 6.4 |
| C++, with a vector and a hot table that double | 2.0, 1.8x | 193 | 1,704, 1,666 | 12.8 | 11, 13.4 |
| A pipeline through GNU `sort` | 3.3, 2.6x | 293 | 1,224, 906 | 6.2 | 26, 17.1 |

All ended well, in at most 1.2 times the forecast; the deadline allows twice. No scale above 3 was run. The first two jobs changed the code, as follows, so six did not shape it.

## What failed on the way

- **The link came from the job's `--stats` at first.** The forked pool was named 0.9 Gbit/s, and missed a deadline of 40 s: the statistics lack what children read of their parent's memory. The lenders' counters have all of it.
- **The spawned pool got no forecast in two of three rehearsals.** Its local run was measured at about 155 MiB of over 400, and it thrashed in the budget that followed. Its peak lasts half a second, and looks were too rare.
  Three things made them so: a search of all processes before each, pauses in proportion to a look's time by the clock, and reading `smaps` to tell inputs from code. Without those, five runs measured 179 to 431 MiB.
  A brief peak can still be missed. The rehearsal then fails or says that it cannot tell; a forecast rests on what its far run really had.
- **`sort -S 20G` maps 10 GiB whatever its input,** and was named lenders of 92 GiB, which this machine could not try. The verdict says that such a figure may be too large. The run above gives `sort` a buffer that grows with its input.

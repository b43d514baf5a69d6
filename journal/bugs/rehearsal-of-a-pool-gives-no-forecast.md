# A job with a pool of workers fails its rehearsal, and gets no forecast

**Status:** open. Its reproducer is `tests/bugs/rehearsal-of-a-pool-gives-no-forecast`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Each budget has "room for its code and for 50%… of its data"; with `--scale` the verdict "names the least budget tried" that meets the deadline (docs/jobs/rehearsing.md). Pools are supported, at "about 60 MiB for each worker" (docs/start/python.md).

**How it shows.** Every time. Four spawned numpy workers run at 1.2x in 375 and in 202 MiB. The rehearsal then tries 133 MiB, which the manual says is too little, and ends with status 1: "the job exceeded its budget". `--scale` and `--deadline` are ignored.
With four pandas workers the first budget already fails, and there is no verdict at all. Threads get a forecast.

**Who meets it.** Users of `multiprocessing`, joblib or Dask; also a pipeline with one Go step.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/curve.rs:43` allows 16 MiB and one process's code, however many processes there were. `mod.rs:123` returns at an overrun, before the forecast.

**A fix of the kind.** Count each process's fixed cost, and local children, as fixed. Forecast from the budgets that passed.

**At 902e5cdf.** Not tried; there is no forecast.

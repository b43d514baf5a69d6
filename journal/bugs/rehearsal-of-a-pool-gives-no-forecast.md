# A job with a pool of workers fails its rehearsal, and gets no forecast

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Each budget has "room for its code and for 50%… of its data"; with `--scale` the verdict "names the least budget tried" that meets the deadline (docs/jobs/rehearsing.md). Pools are supported, at "about 60 MiB for each worker" (docs/start/python.md).

**How it shows.** Every time. Four spawned numpy workers run at 1.2x in 375 and in 202 MiB. The rehearsal then tries 133 MiB, which the manual says is too little, and ends with status 1: "the job exceeded its budget". `--scale` and `--deadline` are ignored.
With four pandas workers the first budget already fails, and there is no verdict at all. Threads get a forecast.

**Who meets it.** Users of `multiprocessing`, joblib or Dask; also a pipeline with one Go step.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/curve.rs:43` allows 16 MiB and one process's code, however many processes there were. `mod.rs:123` returns at an overrun, before the forecast.

**Fix.** Each further process with over 8 MiB of data adds 60 MiB to every budget that is tried. If a later budget is exceeded all the same, the forecast comes from the larger ones, and the status is 3.

**Test.** `a_pool_is_tried_only_in_budgets_that_hold_its_workers_and_gets_a_forecast` and `a_budget_that_is_exceeded_leaves_the_forecast_to_the_larger_ones`.

**What is left.** A step that cannot be far, as a Go program, still fails the rehearsal if it exceeds the first budget. `--local-memory` then names one that holds it.

**At 902e5cdf.** Not tried; there is no forecast.

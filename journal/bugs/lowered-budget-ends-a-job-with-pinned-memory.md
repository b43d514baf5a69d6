# `farside budget`, or the giving back under a ceiling, ends a job that has pinned memory

**Status:** mended, since [budgets are measured](../budgets-are-measured.md).

**Found by:** a test from outside, at b145d9d3.

**Promise** The command "goes as far as it can, and fails with the reason … if the job cannot evict enough". A job that needs what it has given back "grows again" (docs/jobs/slow-jobs.md).

**How it shows** A job runs well with 200 MiB of io_uring buffers. `farside budget NAME 64MiB` reports success; seconds later the job ends with 78. Under `--local-memory-max 600MiB` nobody gives an order: the calm job's budget is halved until it ends so. 2 of 2 each. With `mlock` the order stops at 234 MiB, but the halving goes on to 86 MiB while the job has 218.

**Who meets it** Jobs with registered buffers, under either new feature.

**Cause** crates/supervisor/src/agent/resizing.rs, *inferred*: `least_bytes` (line 85) counts pinned lines as cache, and `follow_need` (line 91) has no floor at all. The known end at pinned memory then strikes a job that had kept to its budget.

**Fix.** Orders and a ceiling's giving back both wait for a measure, and stop at what was reached. Under a ceiling, a job that is beyond its budget grows to hold what it cannot evict. Pinned memory [no longer ends any job](pinned-memory-ends-the-job.md).

**Test.** `budgets.rs`: `an_order_stops_at_pinned_memory…` and `under_a_ceiling_a_job_grows…`; one in `growth.rs`. The giving back takes a minute to show, so its reproducer stays in `tests/bugs`.

**Cost.** A job that is ordered below its pinned memory crawls for 5 s.

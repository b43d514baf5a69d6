# After `farside budget` has lowered a budget, forked children use half of the old one, unannounced

**Status:** mended, since [budgets are measured](../budgets-are-measured.md).

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Without a ceiling, the budget is a hard bound" (docs/jobs/slow-jobs.md). "Of the evicted memory a child holds at most half of the budget" (limits/processes.md). "A job that is measured over its budget says so" (promises.md).

**How it shows.** A job starts with 2 GiB, is lowered to 160 MiB, and evicts. It then forks a child that only reads the table. The job now takes over 700 MiB, and says nothing. Started with 160 MiB, it keeps to that. Every time.

**Who meets it.** An operator who shrinks a job with forked readers to make room for another. The machine then runs out of memory.

**Cause.** *Confirmed by reading.* crates/supervisor/src/guardian/reads.rs:94 sizes windows by `settings.local_memory_bytes`, the first budget. agent/tree/census.rs:83 and cache/src/budget/mod.rs:241 warn only above the *highest* budget ever, so no excess over a lowered one is reported.

**Fix.** The settings no longer hold a budget. The guardian reads the present one, and cuts back idle windows too. Warnings go by the bound, which follows the budget down.

**Test.** `budgets.rs`: `a_child_that_is_forked_after_a_lowering…`, `an_idle_child_gives_up…` and `a_job_warns_when_it_exceeds…`.

**Cost.** None.

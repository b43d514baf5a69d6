# `farside budget` says that it has lowered a job with a forked pool, which keeps its memory

**Status:** mended, since [budgets are measured](../budgets-are-measured.md).

**Found by:** a test from outside, at b145d9d3.

**Promise.** "A job that has too much then evicts it. The command goes as far as it can, and fails with the reason ... if the job cannot evict enough" (docs/jobs/slow-jobs.md).

**How it shows.** A Python job with 2 GiB holds 600 MiB and a `Pool` of two. `farside budget NAME 250MiB` exits with 0: "now has 250.0 MiB of local memory". Twenty seconds later the job still has over 650 MiB, and has not warned. Without the pool it shrinks. Every time.

**Who meets it.** Whoever shrinks a job to make room for another.

**Cause.** *Confirmed by reading.* Workers keep the pages that they share with their parent, so the parent's eviction frees nothing. `least_bytes` (crates/supervisor/src/agent/resizing.rs:85) adds only the slots' figures, which leave out `inherited_bytes` and children without a slot. tree/census.rs:83 compares with the highest budget ever, so it is silent.

**Fix.** The order is answered by the sum of all processes' proportional sizes, so it fails here, with the size that was reached. Pages that two workers share still cannot be evicted. A lone worker adopts them once its parent has let go.

**Test.** `budgets.rs`: `an_order_stops_at_what_forked_workers_share`.

**Cost.** The command takes as long as the eviction, and 5 s more if it fails.

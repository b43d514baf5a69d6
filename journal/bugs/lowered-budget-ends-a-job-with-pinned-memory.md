# `farside budget`, or the giving back under a ceiling, ends a job that has pinned memory

**Status:** open. Its reproducer is `tests/bugs/lowered-budget-ends-a-job-with-pinned-memory`.

**Found by:** a test from outside, at b145d9d3.

**Promise** The command "goes as far as it can, and fails with the reason … if the job cannot evict enough". A job that needs what it has given back "grows again" (docs/jobs/slow-jobs.md).

**How it shows** A job runs well with 200 MiB of io_uring buffers. `farside budget NAME 64MiB` reports success; seconds later the job ends with 78. Under `--local-memory-max 600MiB` nobody gives an order: the calm job's budget is halved until it ends so. 2 of 2 each. With `mlock` the order stops at 234 MiB, but the halving goes on to 86 MiB while the job has 218.

**Who meets it** Jobs with registered buffers, under either new feature.

**Cause** crates/supervisor/src/agent/resizing.rs, *inferred*: `least_bytes` (line 85) counts pinned lines as cache, and `follow_need` (line 91) has no floor at all. The known end at pinned memory then strikes a job that had kept to its budget.

**A fix of the kind** One floor, with all that cannot be evicted, for orders and for growth.rs. Under a ceiling, grow before ending.

**At 902e5cdf** It has neither feature.

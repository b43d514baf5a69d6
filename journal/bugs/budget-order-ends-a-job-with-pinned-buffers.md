# `farside budget` accepts a lower budget, and the job ends of it

**Status:** mended, since [budgets are measured](../budgets-are-measured.md).

**Found by:** a test from outside, at b145d9d3.

**Promise.** "The command goes as far as it can, and fails with the reason ... if the job cannot evict enough" (docs/jobs/slow-jobs.md).

**How it shows.** A job with 512 MiB has registered 128 MiB with io_uring, and runs well. `farside budget NAME 128MiB` exits with 0. The job then ends with status 78: "all of the job's local memory has to stay local". Every time. With `mlock` instead, the command stops at what it can, as it should.

**Who meets it.** An operator who shrinks a job that has buffers for io_uring or RDMA. The operator cannot see those, and the job's work is lost. The known `pinned-memory-ends-the-job` needs a job that pins too much by itself.

**Cause.** *Confirmed by reading.* `least_bytes` (crates/supervisor/src/agent/resizing.rs:85) takes all of `cached_bytes` for evictable, stuck lines too. crates/cache/src/eviction/mod.rs:382 then ends the job.

**Fix.** The order is answered by a measure, in which lines that could not be evicted count as kept.

**Test.** `budgets.rs`: `an_order_stops_at_pinned_memory…`.

**Cost.** The command takes as long as the eviction, and 5 s more if it fails.

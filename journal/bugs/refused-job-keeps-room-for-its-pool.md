# A job that had been granted nothing kept room for its pool

**Status:** mended.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** a job whose first allocation was refused kept a few MiB, which others could lack.
- **Cause:** the room for a sync's copy of the pool is reserved before the job's first slabs, and stayed if those were refused.
- **Fix:** [it goes back](../../crates/cache/src/space/pool_room.rs), unless the job has had far memory or has begun a sync.
- **Test:** `a_job_that_has_been_granted_nothing_keeps_nothing` in `room.rs`; seen to fail without the fix.
- **Cost:** that job's first sync can be refused in a full cluster, as can that of any job without far memory.
- **Attempts to break it:** a tester's notes: In 25 jobs, two threads were refused over and over while others filled the pool and synced. It held: every small block and
  every sync was granted, and all bytes were right.

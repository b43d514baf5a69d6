# After an `exec` or a `free`, a job did not wait for a second host

**Status:** mended.

- **Found by:** a test from outside, aimed at an earlier fix.
- **How it showed:** with one of two lenders away for 30 s, the last step of `bash -c 'a; b'` was refused its array.
- **Cause:** the first process with no slab just then was taken for a job that had nothing to lose yet.
- **Fix:** only the job's first heap is, and only before its first grant.
- **Test:** `a_job_that_has_had_far_memory_waits…` in `shared_reservations.rs`.
- **Cost:** none.

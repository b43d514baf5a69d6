# The history called a job killed that had never started

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a script without its interpreter ended with 78, and was listed as `killed`.
- **Cause:** the agent wrote an entry for every job that it had admitted.
- **Fix:** it writes one only if a program has called it, as the manual says. A refused `exec` already had its status by the common ending.
- **Test:** `a_job_that_never_starts…` in `retries.rs`.
- **Cost:** none.

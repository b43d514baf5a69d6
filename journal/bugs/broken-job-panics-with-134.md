# A job whose descriptors were closed unseen could end with a panic

**Status:** mended.

- **Found by:** a tester of the fixes for processes.
- **How it showed:** status 134, where Farside ends a job with 69 or 78.
- **Cause:** the store took it for granted that it can wake its thread.
- **Fix:** it says that it cannot, and ends the job with 78.
- **Test:** `an_allocation_that_cannot_wake_the_store_ends_the_job_with_a_message` in `tests/e2e/tests/processes/process.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Read, and the finder's script passes.

# The end of a job killed its caller's logger

**Status:** mended.

- **Found by:** an attack on [an earlier fix](workers-lost-data-does-not-end-the-job.md), which had caused it.
- **How it showed:** `farside run ... > >(gzip > log.gz) 2>&1` ended with 69, and the log was cut short.
- **Cause:** the shell starts `gzip` as a child of the process that then becomes the job, and the agent took every such child for the job's.
- **Fix:** [the agent notes the children](../../crates/supervisor/src/agent/tree/locals.rs) that exist before the program starts, and leaves them and their descendants alone.
- **Test:** `the_logger_of_a_jobs_caller_outlives_the_job` in `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **Cost:** none.

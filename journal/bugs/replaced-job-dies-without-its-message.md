# A replaced job could die without saying why

**Status:** mended.

- **Found by:** a test, which was then changed to avoid the race. It is put back.
- **How it showed:** a suspended job was replaced. When it woke together with its agent, it was sometimes killed before it had printed the reason. One that was stopped alone never printed it.
- **Cause:** the agent asked the job to print the line, and killed it 200 ms later.
- **Fix:** [the agent prints it](../../crates/supervisor/src/agent/cancellation.rs), on its copy of the job's standard error, before any signal.
- **Test:** `a_rerun_takes_the_memory…` in `tests/e2e/tests/supervision/scheduling.rs` again wakes both at once, and its rerun writes afterwards. `a_job_that_is_replaced_while_it_is_stopped…` was seen to fail without the fix.
- **Cost:** none.

# A job that lost its data while it printed never ended

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with `> log 2>&1`, a job that wrote an evicted buffer after its lenders' death hung, and said nothing.
- **Cause:** the program's `write` faulted while it held the kernel's lock of the file. The handler of the fault printed its last message before it exited, which took the same lock.
- **Fix:** [the last message](../../crates/shelter/src/last_acts.rs) is written by another thread, for which the exit waits 2 s at most. The agent has a copy of the first process's standard error, and prints what is still unprinted once that has gone.
- **Test:** `a_job_that_loses_its_data_while_it_prints…` in `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **Cost:** such a job ends 2 s late, and its message comes just after its exit. If it is a container's first process, the agent dies with it, and only the status tells.

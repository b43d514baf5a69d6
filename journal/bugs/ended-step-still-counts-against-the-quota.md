# An ended step still counted against the quota

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a process that allocated just after it had waited for a step was refused in 7 tries of 60.
- **Cause:** only the agent cleared the step's seat, and the same exit wakes the parent.
- **Fix:** the sum leaves out processes that no longer exist.
- **Test:** `the_heap_of_a_process_that_has_been_waited_for…` in `commons.rs`.
- **Cost:** a system call for each other heap, when the job goes beyond its peak.

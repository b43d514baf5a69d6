# In a container, `kill -TERM -1` also hit the commands that handlers started

**Status:** mended. It was never released.

- **Found by:** a test from outside.
- **How it showed:** an entry point told 16 workers to stop. Each one's trap ran a command that saved its results. In one run of three only 10 to 14 were saved, and the job ended with 0.
- **Cause:** so that the call fails when only [the helpers](ending-its-children-ends-a-job-in-a-container.md) are left, the runtime sent every signal itself, by a search that follows new processes. The kernel sends it at one instant.
- **Fix:** the [search](../../crates/runtime/src/system_calls/helpers.rs) only learns whether any process is left, and the kernel sends the signal. `SIGKILL` and `SIGSTOP` have no handlers, and go as before.
- **Test:** `a_signal_to_all_processes_misses_those_that_its_handlers_start`; seen to fail without the fix.
- **Cost:** none.

# A suspended profiler was killed, though it waited for nothing

**Status:** mended.

- **Found by:** a test from outside, of the [fix for `py-spy dump`](py-spy-freezes-the-job.md), which caused it.
- **How it showed:** `py-spy record` was stopped for a few seconds, as by Ctrl-Z, just as it left a `process_vm_readv`. The agent killed it, and its profile was lost.
- **Cause:** `/proc/PID/syscall` also names the last call of a thread that was stopped on its way out, and such a thread's count of switches stands still too.
- **Fix:** [the reader must be asleep](../../crates/supervisor/src/agent/watch/stuck_tracers.rs), in state `S` or `D`.
- **Test:** `a_tool_that_is_suspended_just_after_a_read_is_left_alive`; seen to fail without the fix.
- **Cost:** one more file of `/proc` for each of a tracer's threads, and nothing for a job that is not traced.

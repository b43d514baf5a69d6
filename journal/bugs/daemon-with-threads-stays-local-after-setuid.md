# A daemon with threads stayed local after `setuid`

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a step forked, and the child started a thread, changed its user and grew to 254 MiB under a budget of 128 MiB. So did a step after `setfsuid`.
- **Cause:** a forked child used to start its runtime at its first thread. A dormant one does not, and only an unforked step started before a loss of rights. `setfsuid` and `setfsgid` were not known as such a loss.
- **Fix:** a forked child that has started a thread is treated like the step itself, for every loss of rights. The two calls have stand-ins.
- **Test:** `a_daemon_with_threads_gets_far_memory_after_it_has_given_up_rights` in `tests/e2e/tests/processes/dormant_steps.rs`; seen to fail without the fix.
- **Cost:** none for a child on its way to `exec`, which has started no thread.

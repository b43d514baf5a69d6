# An exit killed a job whose filter allowed only some calls of `kill`

**Status:** mended.

- **How it showed:** status 159 for a threaded job whose seccomp filter allowed `kill` only with signal 0.
- **Found by:** an attack on [an earlier fix](threads-run-on-after-exit.md).
- **Cause:** filters were tried on calls whose arguments were all zero.
- **Fix:** `kill` and `rt_sigaction` are [tried](../../crates/runtime/src/system_calls/sandboxes.rs) with the signal that the runtime uses, under inherited filters too.
- **Test:** `forks.rs`: `an_exit_sends_no_signal_that_a_filter_forbids`; seen to fail without the fix.
- **Cost:** under such a filter threads run on while an exit waits.
- **Attempts to break it:** a tester's notes: a threaded exit beside a child, under filters that kill or trap at `kill`, or kill at `rt_sigaction` or `timer_delete`;
  held.

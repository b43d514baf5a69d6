# SIGSTOP did not stop a job that had a thread at the gate

**Status:** mended, but for [a bare `mremap`](handler-takes-a-withdrawn-verdict.md).

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** whoever waited for the stop waited until SIGCONT.
- **Cause:** the caller sleeps until it is answered, and the threads that would answer had stopped.
- **Fix:** the C library's calls that programs make often are [served on the caller's own thread](gated-calls-fail-with-eintr.md),
  and never wait at the gate.
  Any other call is [withdrawn](../../crates/gate/src/calls.rs) when the gatekeeper finds its job stopped, and starts again after `SIGCONT`.
- **Test:** `gate.rs`: `a_job_stops_in_the_middle_of_the_c_librarys_calls` and `a_job_stops_in_the_middle_of_bare_calls`; seen to hang without the fix.
- **Cost:** such a stop is complete up to 20 ms later. It needs a `/proc` of the job's own namespace, and does not help a debugger that stops threads one by one.
- **Attempts to break it:** A second engineer stopped and continued all of a job's processes six times while it forked and protected
  pages. It ended rightly; whether each stop was prompt was not checked. Nobody but its author has tried the withdrawal.
  A tester's notes: 400 stops of 12 threads that map, remap, protect and unmap by bare instructions held, with no handler or an empty one. It broke if SIGCONT's handler
  makes the same bare `mremap`: it gets the interrupted call's mapping ([handler-takes-a-withdrawn-verdict](handler-takes-a-withdrawn-verdict.md); a regression).

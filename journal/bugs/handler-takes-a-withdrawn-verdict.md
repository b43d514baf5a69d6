# After a stop, a handler's bare `mremap` returned the mapping of the call that it had interrupted

**Status:** mended, by undoing part of an earlier fix.

- **How it showed:** a handler of `SIGCONT` that ran the same allocator as its thread read the thread's data.
- **Found by:** an attack on [that fix](sigstop-leaves-job-unstopped.md).
- **Cause:** the thread's call had been made, and its result was kept for its restart. The handler was given the freed addresses, and its call looked the same.
- **Fix:** an `mremap` that the job has been given is [no longer withdrawn](../../crates/gate/src/calls.rs). Only the stack pointer tells the two calls apart, and the gatekeeper may not be allowed to read that.
- **Test:** `gate.rs`: `after_a_stop_a_handler_does_not_get_the_result_of_the_call_that_it_interrupted`; seen to fail without the fix.
- **Cost:** a thread in a bare `mremap` [does not stop](../../tests/bugs/README.md), so whoever waits for the stop waits until `SIGCONT`. `a_job_stops_in_the_middle_of_bare_calls` no longer makes that call.
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.
  A tester's notes: held with one signal for each stop, and with several that were pending together; it is back if one arrives just after a stand-in has begun.

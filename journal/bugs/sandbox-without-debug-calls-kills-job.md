# A seccomp filter against `process_vm_readv` was accepted, and then killed the job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** SIGSYS, with no message.
- **Cause:** the sampler, look-ahead and the reading of calls' arguments used that call, and the trial of filters did not list it.
  The rule: every call that the runtime makes is either tried or given up.
- **Fix:** arguments are now read without it. Sampling and look-ahead [do without their
  copies](../../crates/shelter/src/peeking.rs) if the program's filter forbids the call, or if a throw-away child finds that an
  inherited one does. The trial has seven more calls.
- **Test:** `process.rs`: `filter_against_debugging` and `a_job_may_inherit_a_filter_against_debugging`; seen to fail without the
  fix.
- **Cost:** in such a sandbox, statistics name no source lines and look-ahead sees less. A job under an inherited filter forks
  once as it starts.
- **What is left:** the list of calls is still kept by hand, and an inherited filter is tried for this call only.
- **Attempts to break it:** a second engineer traced a job that forks, and set a killing filter against each of 36 calls in turn.
  [Found, and mended](filter-kills-forked-child.md): 18 of them killed the job or its child.

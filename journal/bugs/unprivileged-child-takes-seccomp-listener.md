# Any descendant of a job could get the seccomp listener, and with it the job's descriptors

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a child that ran as `nobody` put its own pipe in place of the standard output of a job that ran as root.
- **Cause:** the gatekeeper gave the listener to whoever asked to be a job. The rule: being a job gives no power over another
  process, or over another program in the same process.
- **Fix:** the listener stays in [the gatekeeper](../../crates/gate/src/gatekeeper.rs). A job sends verdicts over its socket, and only those
  on calls that it was given count. A process is a job only while one of its threads, its witness, lives. So the privilege
  passes neither through an `exec` of a set-user-id program nor to the next owner of its id. The gatekeeper never waits for a job's socket.
- **Test:** `gate.rs`: `a_process_that_asks_to_be_a_job_gains_no_power_over_others`; seen to fail without the fix.
- **Cost:** a stopped call takes one more hop: 140 µs for 105, on a busy virtual machine. The handover's version is 4.
- **What is left:** a hostile descendant can delay the job, as [SECURITY.md](../../SECURITY.md#the-seccomp-filter) says.
- **Attempts to break it:** a second engineer had a child of `nobody` become a job, and forge verdicts for the ids around its own
  during 14,000 of the job's calls: it saw none of them, and changed none. **Found, and [mended since](unprivileged-child-ends-job.md):** 400 such children that each leave
  two files use up a hard limit of 1,024 descriptors in the gatekeeper, and the job's next `fork` ends it with status 78.

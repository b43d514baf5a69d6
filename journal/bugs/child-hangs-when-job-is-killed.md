# A forked child waited for ever for a page from a job that had been killed

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a child that was reading far memory when its job died stayed in its page fault, in three runs of three, and kept its pipes open.
  So did every child that needed a page after the gatekeeper had been killed.
- **Cause:** the job had read the fault from the userfaultfd, so the gatekeeper never saw it. The rule: whoever takes over a userfaultfd must find
  every thread that waits on it.
- **Fix:** [the gatekeeper](../../crates/gate/src/children.rs) wakes them all, and they fault anew. It takes over only once the server's thread has gone.
  A job that has lost its gatekeeper kills its children itself, by the ids that the kernel reports on their connections, and says why once.
- **Test:** `forks.rs`: `a_child_does_not_wait_for_ever_for_a_page_from_a_killed_job` and `a_job_whose_gatekeeper_is_killed_ends_*`;
  their programs were seen to hang without the fix.
- **Cost:** none expected; not measured.
- **What is left:** if the job and its gatekeeper are both killed, and the children are not, those wait at their next missing page until somebody kills them.
- **Attempts to break it:** a tester's notes: 20 jobs ended by SIGKILL or SIGSEGV, and 10 by killing the gatekeeper, with six children reading and three of them forking:
  no wrong byte, no process left; one message each in the first 20, and status 78 in the other 10.

## Again, once the agent, the gatekeeper and the guardian were all killed

A test from outside found it after [the guardian](../fork-guardian.md) had come: the parent no longer knew its children, so it ended with status 78 and left them waiting.
A first process that ends without an agent now kills the job's others, unless one of those does. `a_job_that_loses_all_our_processes…` in `tests/e2e/tests/processes/orphans.rs` was seen to fail without that.
An orphan that loses all three, in a job with no far process left, still waits until it is killed.

# A suspended job that was killed kept its far memory

**Status:** mended.

- **Found by:** a tester of [the fix](suspended-job-loses-heap-after-short-outage.md) that had caused it.
- **How it showed:** a job and its agent were stopped, and the job alone was killed. Its memory stayed until somebody resumed the agent.
- **Cause:** only the agent reports such an exit, and to the lenders a stopped agent shows a living job.
- **Fix:** the agent has the kernel send it `SIGCONT` when the job's socket closes. If a forked child still has that socket, this waits for the child.
- **Test:** `a_suspended_job_that_is_killed…` in `tests/e2e/tests/cluster/leases.rs`; seen to fail without the fix.
- **Cost:** an `exec` also resumes a stopped agent.
- **Attempts to break it:** a tester's notes: With the job, its agent and its gatekeeper stopped, for 1 s or beyond the lease, SIGTERM or SIGKILL to the job alone freed its memory at once. It
  held.

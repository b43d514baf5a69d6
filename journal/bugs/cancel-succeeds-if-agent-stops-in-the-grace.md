# `farside cancel` succeeded for a job that ran on, if its agent was lost in the grace

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** status 0, and the job was unlisted.
- **Cause:** [the fix for containers](cancel-cannot-end-a-containers-first-process.md) took a confirmed order and a lapsed lease for the job's end.
- **Fix:** it is not while the job is connected to a lender, or its agent's port accepts a call. A job that has neither far memory nor an agent still leaves no sign.
- **Test:** `a_job_whose_agent_is_lost_in_the_grace_is_not_forgotten` in `tests/e2e/tests/cluster/leases.rs`; seen to fail without the fix.
- **Cost:** a lender's report also lists the connected jobs.
- **Attempts to break it:** a tester's notes: With the agent and the gatekeeper stopped in the grace, `cancel` failed and the job lived; with them killed, or in a container, it succeeded
  and the job was gone. It held.

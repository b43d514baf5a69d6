# A rerun never ended a running job whose agent was stopped

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the job ran on, and the rerun called it suspended.
- **Cause:** only the agent acts on an order.
- **Fix:** while the agent is stopped and the job is not, the gatekeeper looks in etcd for a rerun's order, and continues the agent for it. Without etcd, the rerun still waits.
- **Test:** `a_rerun_ends_a_running_job_whose_agent_is_stopped`.
- **Cost:** the gatekeeper reads the agent's state every 3 s.

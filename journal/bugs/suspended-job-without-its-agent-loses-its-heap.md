# A suspended job whose agent is killed loses its heap

**Status:** mended.

- **Found by:** a check of the promises from outside.
- **How it showed:** after a rolling restart and `--job-grace`, another job got its room, and it woke to end with 69. So it did if its agent had been replaced while etcd was down.
- **Cause:** the agent's port is such a job's only sign of life. It closed with the agent, and a successor opened another, of which no lender heard.
- **Fix:** the gatekeeper keeps the socket with the job's others, and each successor takes it over.
- **Test:** `a_jobs_port_outlasts_its_agent` in `agent_restarts.rs`, which fails without the fix.
- **Cost:** a job that is killed with its agent keeps its memory for as long as its gatekeeper stays stopped.

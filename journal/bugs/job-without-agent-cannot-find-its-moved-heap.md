# A job without its agent could not find a heap that had moved

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a job's agent was killed, the job was suspended, and each lender was replaced by one at a new address. The job woke and ended with status 69, with etcd and both copies in reach.
- **Cause:** a job learned of members only from its agent, and from lenders that it knew.
- **Fix:** the gatekeeper's process has a *deputy* (`cli/src/run/deputy.rs`). A process that reaches too few lenders raises a flag in the commons, and the deputy answers there with members from etcd. They are only added to those known, so a partial or forged answer takes nothing away. A job cannot do without its gatekeeper anyway, so no further process can fail.
- **Test:** `a_job_without_its_agent_finds_a_heap_that_has_moved_to_new_addresses` in `without_an_agent.rs`.
- **Cost:** one thread, which wakes four times a second. The gatekeeper now holds the cluster's secret.
- **Not chosen:** starting a new agent. It would need the old one's sockets, each perhaps in the middle of a message, and would not help when the agent is only stopped. That [was done later](dead-agent-is-not-replaced.md) all the same.

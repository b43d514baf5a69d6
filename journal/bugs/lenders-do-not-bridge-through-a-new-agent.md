# Lenders that were apart did not go through a job's new agent

**Status:** mended.

- **Found by:** a test from outside, against [the bridges](restarts-lose-a-suspended-job-while-lenders-are-apart.md).
- **How it showed:** an agent was killed and replaced. Later a crash beside the stopped job was not repaired, and a second lost data.
- **Cause:** a lender kept the first address that it had read of each agent.
- **Fix:** it reads one job's entry again at each look, five times a second. Reading all would be a million entries a second with 1,000 lenders and 200 jobs.
- **Test:** `lenders_that_cannot_call_each_other…` in `suspension.rs` now replaces the agent first; seen to hang without the fix.
- **Cost:** none.

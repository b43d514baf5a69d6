# `cancel --forget NAME` took the heap of a stopped job that had no agent

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the job was stopped, and still connected to its lenders. The command succeeded, and the job woke to lost data.
- **Cause:** only a stopped agent counted as a sign of suspension. A silent connection was taken for a dead machine's.
- **Fix:** a job with any connection is forgotten only by its id. Its agent [is replaced](dead-agent-is-not-replaced.md) now, too.
- **Test:** `a_connected_job_without_an_agent_is_forgotten_only_by_its_id` in `leases.rs`.
- **Cost:** for the minutes in which a dead machine's connections last, its jobs must be named by their ids.

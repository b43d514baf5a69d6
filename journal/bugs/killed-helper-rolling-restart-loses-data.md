# A job whose agent had died was deaf to drains and new lenders

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** after its agent was killed, a job said nothing, and a rolling restart of the lenders destroyed its data.
- **Cause:** only the agent told it of the members. The rule: keeping two copies must need nothing but the job and its lenders.
- **Fix:** each lender follows the membership, and gives it to a job that asks, while it is in touch with etcd. Every job asks a lender at random every second, and says so once if its agent has gone.
  Starting a new agent was rejected: the job may have dropped its privileges or changed its root by then.
- **Test:** `a_job_whose_agent_was_killed_says_so_and_outlives…` in `leases.rs`; seen to fail without the fix.
- **Cost:** a new command, in version 12 of the protocol, and one more watch of etcd for each lender. `farside cancel`, the metrics and `exec` still need the agent.
- **Attempts to break it:** A second engineer killed the agents of two busy jobs, and restarted all six lenders (`agents-killed`); that holds. Found
  at d76b547 that a job is as deaf if its agent lives but is stopped, or is cut off from etcd (`agents-paused`, `only-jobs-lack-etcd`).
  The job asked only once its agent had ended. It now always asks, both scenarios pass, and the test has a stopped agent too.

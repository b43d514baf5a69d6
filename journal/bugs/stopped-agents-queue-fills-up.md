# A stopped agent's queue of calls could fill up

**Status:** mended.

- **Found by:** reading listen(2).
- **How it showed:** one crash among ten lenders left 88 calls at a suspended job's port. The kernel keeps at most `somaxconn`, 4,096, also of callers that have hung up. Beyond that the port is silent, and the job passes for dead.
- **Cause:** each search for a bridge to the dead lender called that agent anew.
- **Fix:** a lender holds one call to each job without a lease, and seeks no bridge at an agent that leaves it waiting. A waiting rerun and `farside cancel` hold on to theirs too.
- **Test:** `lenders_leave_no_more_calls…` in `reruns.rs`. Without the fix it found 8 calls after 10 s, where 3 are allowed.
- **Cost:** while etcd is down, each lender calls the agent of each of its jobs every 5 s.
- **Not chosen:** `TCP_DEFER_ACCEPT` and a reset would leave nothing in the queue, but then a running agent would not see the call either.
- **What is left:** a command that calls once leaves one. `farside status` does so only for a job that no lender knows.

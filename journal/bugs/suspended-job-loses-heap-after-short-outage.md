# A suspended job lost its heap if its connections broke once

**Status:** mended, wherever lenders can connect to the job's machine.

- **How it showed:** a job and its agent were stopped, as Slurm does it, and their connections were reset, or timed out in an outage of two minutes. `--job-grace` later the lenders took the heap.
- **Cause:** the lease had lapsed, so the old connections were the only sign of life, and a stopped job cannot make new ones. The rule: only a job that is out of reach for the whole grace is given up.
- **Fix:** the agent listens on a port, which its entry names, and hangs up on every caller. Lenders [call a job](../../crates/cluster/src/liveness_probe.rs) that has neither a lease nor a connection.
  A call that the kernel accepts and that is left waiting shows a stopped agent, and counts as the lease.
- **What is left:** behind a firewall or NAT, or once its agent has been killed, such a job still has only the grace. A lender then [cannot tell it from a dead one](killed-container-keeps-its-memory.md).
- **Why that cannot be mended:** `SIGSTOP` gives no notice, and from then on nothing of ours runs on that machine. If its connections are gone and no call gets through, the lenders
  receive exactly what they would if the machine had been switched off: nothing. They must keep both heaps or neither, and `--job-grace` is the operator's choice between the two.
  That missed a third way: [keep both until the room is needed](silent-job-loses-heap-that-nobody-needs.md).
- **Test:** `a_suspended_job_keeps_its_memory_when_its_connections_break…` in `tests/e2e/tests/cluster/leases.rs`; seen to fail without the fix.
- **Cost:** one more port, thread and descriptor for each agent.
- **Found by:** a tester of the store.
- **Attempts to break it:** a tester's notes: Suspended jobs (plain, reserved, after an exec) had their connections reset, and etcd then restarted with and without its
  data, over ten graces. They kept their heaps, and one that was killed with its agent lost its memory. One that is killed while its agent stays stopped keeps it until
  the agent runs again.

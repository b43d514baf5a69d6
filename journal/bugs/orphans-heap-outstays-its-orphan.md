# An orphan's heap outstayed its orphan

**Status:** mended, but for a container whose orphan has synced, or is too large for the machine.

A test from outside found these three within a quarter of an hour of [the guardian](../fork-guardian.md). Each was right before it. The tests are in `tests/e2e/tests/processes/orphans.rs`, and were seen to fail without the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| After a rolling restart, or 8 s of silence, the heap stayed for the rest of the job, and the next step was refused | The guardian released it once, at the lenders that it knew | The agent frees it like any ended heap, with retries, once the estate is struck out |
| 6 of 8 allocations just after waiting for a step and its orphan exceeded the quota | The guardian noticed their end up to 10 ms later | A refused allocation has the guardian catch up, and tries again |
| A job under a container's init exited beside an idle child, and its heap stayed for the grace | The job lasted for the child's sake, and the kernel then killed all who could end it | In just that position the guardian [copies the snapshots](../../crates/supervisor/src/guardian/rescue.rs) into its own memory, and the job ends |

- **Rejected for the last:** saying goodbye regardless. The init may live on, and then the child would lose its heap.
- **Cost:** such an exit takes the time of that copy, and a child that does live on is local, as it was before the guardian. If the copy cannot be made, this is [a killed container](killed-container-keeps-its-memory.md).

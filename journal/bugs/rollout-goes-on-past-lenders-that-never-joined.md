# A rolling update went on past lenders that had never joined

**Status:** mended.

- **Found by:** a test from outside, which played a DaemonSet's rule. No real Kubernetes was run.
- **How it showed:** new lenders could not join etcd, and passed the readiness probe. All four old ones were stopped in turn, and a job that had synced ended with 69.
- **Cause:** the manifest used `/health` for readiness. That is a check of life, which passes without etcd on purpose.
- **Fix:** [`/ready`](../../crates/cli/src/commands/lend/readiness.rs) passes once the lender has joined, all members have answered, and no data has a single copy. The manifest uses it.
- **Rejected:** failing again during an outage of etcd. A DaemonSet replaces all pods that are not ready at once.
- **Test:** `a_lender_is_ready_once_it_has_joined_and_stays_so` and `a_lender_is_not_ready_while_data_has_one_copy` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** an update waits for repairs, and for a dead lender's lease to lapse. Operators must apply the new probe.

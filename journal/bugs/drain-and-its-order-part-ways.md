# A drain that was called off waited on, and then said that the lender could be stopped

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** status 0 for a lender in service. And `--cancel` succeeded without effect just after etcd had returned with an old disk.
- **Cause:** neither command looked whether its order stood.
- **Fix:** the drain succeeds only while its mark is there, and fails once that has been gone for 10 s. `--cancel` fails if another lender answers at the address.
- **Test:** `a_drain_that_somebody_calls_off_fails` and `a_drain_is_not_called_off…` in `tests/e2e/tests/cluster/giving_back.rs`; seen to fail without the fix.
- **Cost:** a drain reads the roster five times a second.
- **Attempts to break it:** a tester's notes: A drain that was taken back failed after 10 s; drains ended rightly while etcd was killed, wiped or paused; and `--cancel`
  worked on a paused lender. It held.

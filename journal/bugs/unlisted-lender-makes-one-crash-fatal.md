# A lender without etcd was taken for lost, and one crash then ended jobs

**Status:** mended.

- **Found by:** a test from outside, at 0e2a4fd6.
- **How it showed:** a job was suspended, and one lender could not reach etcd for 20 s. The others made third copies in the room for repair, and never repaired onto that lender. A crash then went unrepaired.
- **Cause:** caretakers visited only the lenders that had a lease. A lapsed lease proves nothing.
- **Fix:** they also visit those in the roster without one, until a call to such a lender has failed. The list that such a lender is told now comes one entry at a time: in one message it could not have held over about 400.
- **Test:** `a_suspended_job_is_repaired_onto_a_lender_without_etcd` in `cut_off_from_etcd.rs`.
- **Cost:** a dead lender is asked for a few seconds longer.

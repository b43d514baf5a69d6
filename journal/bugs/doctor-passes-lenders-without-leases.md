# `farside doctor` passed lenders that were cut off from etcd

**Status:** mended.

- **How it showed:** `doctor` and `status` showed three good lenders, while every job was refused for lack of a second.
- **Found by:** a tester of the operator's tools.
- **Cause:** both went by the roster and the lenders' answers; jobs go by the leases.
- **Fix:** both name a lender that answers without a lease, and `doctor` fails.
- **Test:** `tests/e2e/tests/cluster/operating.rs`, `the_doctor_and_the_status_name_a_lender_that_is_cut_off_from_etcd`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: reran the first reproducer; no false failure 5 s after a wipe of etcd.

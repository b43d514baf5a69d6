# The drain of a lender without etcd moved nothing

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside drain` was accepted, and failed after its patience, with a false reason. So did `farside resize`.
- **Cause:** the lender could not read the order, and the jobs' lists had lost the lender with its mark.
- **Fix:** the other lenders pass its orders on with each of their calls, and it says in every answer whether it drains. A job goes by that for a lender that is not listed.
- **Test:** `a_lender_without_etcd_frees_an_ended_job_and_is_drained_and_resized` in `cut_off_from_etcd.rs`.
- **Cost:** none.

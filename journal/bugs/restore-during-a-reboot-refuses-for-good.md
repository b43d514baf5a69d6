# If etcd was restored while lenders rebooted, a job that needed them was refused with 78

**Status:** mended.

- **Found by:** a test from outside. It was a regression of 729541d7.
- **How it showed:** two of four lenders were stopped after the backup. After the restore, a reservation that needed them ended with 78, and not with 75, which asks for a retry.
- **Cause:** the other lenders take such a lender off the restored lists again, but did not repeat the note of its departure.
- **Fix:** they write that note first, by the function that the lender itself uses.
- **Test:** `a_restored_etcd_does_not_bring_back_lenders_that_have_left_in_good_order`.
- **Cost:** for ten minutes after a restore, a lender that left long ago counts as restarting too, so a job may be retried in vain.

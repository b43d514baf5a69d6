# A copy that the job had once carried could not be refreshed

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a job carries a repair to a lender. Later that copy falls behind, the job is suspended, and another holder dies. The slab stays on one lender, and that one's restart ends the job.
- **Cause:** a carried copy had an ending of its own, which left its order in place. A copy that has an order refuses every refresh.
- **Fix:** the last piece ends it by `finish_pull`, like any other.
- **Test:** `a_copy_that_the_job_has_carried_can_be_refreshed`, in the lender's ledger.
- **Cost:** none.

# A job that was killed during a static step kept its quota for ever

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it also put an empty cluster's data at risk, which stopped rolling updates.
- **Cause:** its entry stayed listed for its rerun's sake.
- **Fix:** it becomes dormant like any other.
- **Test:** `a_dead_job_that_no_lender_knows_leaves_its_owners_quota`.
- **Cost:** a static step that has outlived its helpers, and holds no far memory, is not in `farside status`. Its rerun names it.

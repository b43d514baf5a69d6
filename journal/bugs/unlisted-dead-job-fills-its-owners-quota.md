# A dead job that no command listed filled its owner's quota

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after a power cut, or a restore of a backup, the owner's next job waited for ever.
- **Cause:** the last check of a quota read entries that were kept only for reruns.
- **Fix:** those are dormant, under other keys, and one function says which jobs count.
- **Test:** `a_dead_job_that_no_lender_knows_leaves_its_owners_quota`.
- **Cost:** none.

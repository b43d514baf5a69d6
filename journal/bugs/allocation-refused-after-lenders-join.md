# Lenders that joined a full cluster could not be used up

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 50 lenders of 8 MiB granted 170 MiB, but only 162 if 16 had joined late.
- **Cause:** old copies and standbys stayed where they were, so the last room was on too few lenders. The rule: the rule of sizing holds whenever the lenders joined.
- **Fix:** [making room](../store-making-room.md).
- **Test:** `a_cluster_that_is_sized_by_the_rule…` in the store's simulator; seen to fail without the fix. `tiny_lenders_that_join_late…` passed before too. `lenders_that_join…` in `descriptors.rs` asks for 170 MiB again.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** A second engineer filled 40 lenders with four jobs, let 80 more join, on 120 hosts and on three, and asked for all that the sizing rule allows in one array; and
  let three join three while a job was stopped. All was granted.

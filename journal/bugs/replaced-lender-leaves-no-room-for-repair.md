# Replacing a dead lender did not bring back the room for repair

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** in a full cluster of unequal lenders some slabs stayed without a standby, and a later single loss could not be repaired.
- **Cause:** a slab without a standby only asked for promises; nothing moved copies to the empty lender. The rule: the room returns when the capacity does.
- **Fix:** a missing standby, copies that share a host and a repair without room all start [making room](../store-making-room.md).
- **Test:** `a_cluster_that_is_sized_by_the_rule…` in the store's simulator; seen to fail without the fix. `a_brim_full_cluster_of_unequal_lenders…` has the reproducer's layout, but passed before too.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** A second engineer replaced lenders in full clusters of 5 (after `SIGTERM`), of 6 (during a race for the last room) and of 120, and ran the saved
  `full-lose-each` (6 seeds). The room returned each time.

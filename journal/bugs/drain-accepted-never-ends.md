# A drain was accepted, and never ended

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** five lenders of 192 MiB with one array of 250 MiB. Its five slabs had room on four lenders, but their standbys had not.
- **Cause:** the command added up bytes, slabs were a quarter of a lender, and nothing moved for a drain. The rule: a drain that was accepted ends.
- **Fix:** slabs take at most a thirty-second of an average lender. A drain starts [making room](../store-making-room.md); if that fails, the lender [stands by itself until it stops](drain-counts-as-a-loss.md), or, if it must give its memory back, is left as its crash would leave it.
  At first that took the room of a real repair, in one seed of 10,000. It now waits for those (`a_drain_takes_no_room…`).
- **Test:** `a_drain_ends_although_whole_slabs…` and `a_cluster_that_is_sized_by_the_rule…` in the store's simulator; seen to fail without the fix.
- **Cost:** such a drain, or a `SIGTERM` in a full cluster, leaves slabs without a standby. `farside status` shows them.
- **Attempts to break it:** A second engineer drained one of 100 and of 120 small lenders, and one of six while two others kept an old list of members; and ran the saved
  `drain-nearly-full` (6 seeds). None stalled; three were refused at once, in full clusters.

# Some full clusters never regained their room for repair

**Status:** mended.

- **How it showed:** in 3 of 12,000 of the simulator's sized layouts, slabs stayed without a standby after a lost lender had been replaced. A new story, which fills
  unequal lenders until they refuse, showed it in a third of its layouts, once each copy had its own standby.
- **Cause:** three things. One standby for both copies [left too little choice](two-hosts-need-more-memory.md). A slab that had got a third copy, to part two on one host, kept all three until
  it had standbys; but the lender that was to drop its copy had promised too much, because of those very copies, and could promise nothing. And jobs were granted the very last unit.
  Slabs then fit only as in a puzzle, and none can move. The rule: the room returns when the capacity does.
- **Fix:** a copy on a lender that has promised too much is dropped without waiting. With four lenders or more, a fortieth of what the cluster could hold is not granted, after a loss either.
  A search that deals out promises anew was tried instead of that margin. It only halved the failures, and added nothing beside the margin, so it was left out.
- **Test:** `the_room_for_repair_returns_where_it_once_did_not` and `…however_full_the_cluster`, in the store's simulator; seen to fail without the fix. The soak runs the new story too.
  `however_a_lender_leaves…` demanded 144 units, the whole bound. It now demands exactly what the same cluster grants without any fault, which is 140.
- **Cost:** a cluster grants 2.5% less at most. The rule of sizing allows for 4.8%.
- **Attempts to break it:** none yet by anyone but its author.

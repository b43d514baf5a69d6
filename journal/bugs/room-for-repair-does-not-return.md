# Some full clusters never regained their room for repair

**Status:** mended for running jobs. Caretakers move no copy for the sake of a standby.

- **Found by:** the store's simulator.
- **How it showed:** in 3 of 12,000 of the simulator's sized layouts, slabs stayed without a standby after a lost lender had been replaced. A new story, which fills
  unequal lenders until they refuse, showed it in a third of its layouts, once each copy had its own standby.
- **Cause:** four things. One standby for both copies [left too little choice](two-hosts-need-more-memory.md). A slab that had got a third copy, to part two on one host, kept all three until
  it had standbys; but the lender that was to drop its copy had promised too much, because of those very copies, and could promise nothing. Two slabs could each be planned into the other's place, so that nothing seemed lacking and nothing moved. And jobs were granted the very last unit.
  Slabs then fit only as in a puzzle, and none can move. The rule: the room returns when the capacity does.
- **Fix:** a copy on a lender that has promised too much is dropped without waiting. With four lenders or more, a fortieth of what the cluster could hold is not granted, after a loss either;
  the last room is granted only after a survey. Some rounds of the search pursue a single slab.
  A search that deals out promises anew was tried instead of that margin. It only halved the failures, and added nothing beside the margin, so it was left out.
- **Test:** `the_room_for_repair_returns_where_it_once_did_not` and `…however_full_the_cluster`, in the store's simulator; seen to fail without the fix. The soak runs the new story too.
  `however_a_lender_leaves…` demanded 144 units, the whole bound. It now demands exactly what the same cluster grants without any fault, which is 140.
- **Cost:** a cluster grants 2.5% less at most. The rule of sizing allows for 4.8%. An allocation on a lender that has under a sixteenth left takes two more round trips.
- **Left open at the time:** in 1 of 20,000 seeds of the new story, on two hosts, one slab keeps both copies on one host, with room for its repair. A chain of several moves would be needed.
  A later change of timing moved that seed, `all_copies_part_again…`, and none of the first 100,000 shows it now, so the soak demands that copies part in all.
  The [way out of dead ends](drain-stands-still-at-its-last-slab.md) was tried on that seed at 60beb03, where it still shows, and did not mend it.
- **Then open, on shared hosts without the rule's further lender:** 3 of 209 such layouts fail. In seeds 2 and 33 (hosts of three, two and two lenders, at 95% of their bound) the room does not return, although
  counting shows a placement. The replacement is left with few copies and all its other memory promised, so none can move to it. That is [mended](../store-one-placer.md#shared-hosts-that-are-nearly-full).
  Seed 2635 (hosts of two, two and one) still fails, and so does about one in a hundred of other seeds.
- **Attempts to break it:** a tester's notes: 187 random clusters of 4-7 unequal lenders, filled by 1-3 jobs, then up to four kills, pauses, SIGTERMs or drains with
  replacement. In 3 the room did not return, as more had been granted than the lenders can repair (finds
  [racing-jobs-overcommit-after-a-loss](racing-jobs-overcommit-after-a-loss.md), and separately
  [loss-beside-a-reservation-overcommits](loss-beside-a-reservation-overcommits.md)); no answer was wrong.

## Full shared hosts

A test from outside showed it on five lenders on three hosts. A new story, which fills four to eight lenders on three hosts until they refuse, failed on about two seeds in five.

- **Cause:** levelling aimed at equal free memory, which is the wrong goal. All promises against a lender's loss fit exactly if, for each host, what the two share fits in the free memory outside both.
  On hosts `a a b b c` at 94% of the bound, that holds only with the lender on `c` at most half full. And a copy can move only if promises against *every* loss make way on its target, whichever jobs have them.
- **Fix:** levelling is gone. Jobs tell the lenders what they share, move copies towards that condition, give back the promises that are in the way, and move promises into room that would go to waste (`regaining.rs`, `layout/hosts.rs`).

  | | Seeds that fail |
  |---|---|
  | Only the job that lacks standbys moves copies | 13 of 300: it may be too small to have the right slabs |
  | Helpers move theirs if it has none | 0 of 1,000 |

- **Not chosen:** granting a whole lender less on shared hosts. It was not needed.
- **Test:** `the_room_for_repair_returns_on_shared_hosts_that_are_full_to_the_brim`, seen to fail without the fix; and seed 2635, which was an expected failure.
- **Cost:** while some slab lacks a standby in a cluster that has room for all, other jobs' slabs can lose theirs for a moment too. No capacity.

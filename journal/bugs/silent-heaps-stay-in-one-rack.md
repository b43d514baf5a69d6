# The copies of an orphaned, suspended or cut-off heap stayed in one rack

**Status:** mended.

- **Found by:** a test from outside, for a forked child whose parent had gone. For suspended jobs it was a known limit.
- **How it showed:** one of two racks died, and came back empty. The 200 MiB that the child had inherited stayed in the other, whose loss then ended the job.
- **Cause:** only a heap's own process parted copies. The lenders' caretakers minded racks only when they placed a copy that was needed anyway.
- **Fix:** a slab's leading caretaker orders a clone in another rack that has unpromised room. The rule that drops a third copy already kept two racks. [The journal](../store-racks-stay-apart.md#who-parts-a-silent-heaps-copies) has the other option.
  That rule had a hole, found by reading: a marked copy did not count itself, so it would have gone even if the clone that replaced it had died meanwhile. A copy that is the last outside a rack is now never surplus.
- **Test:** `caretakers_part_the_copies_of_a_job_that_is_away_when_a_second_rack_joins` in the simulator, which also wakes the job at any moment of that. It was seen to fail without the fix.
  On real processes: `an_orphans_copies_leave_a_shared_rack_when_a_second_one_joins` and `a_suspended_jobs_copies_leave_a_shared_rack_too`.
- **Cost:** none without `--rack`, or with a single rack. While a silent heap has a slab within one of several racks, that slab's leader asks all lenders in each round, as it does for a missing standby.
- **What is left:** a job that runs, and reaches only one rack, keeps its copies there. Each write must reach both.

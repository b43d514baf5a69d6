# A long outage that was over counted towards the timeout of the next

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** suspected by reading, and reproduced in the simulator. Both lenders were silent for the whole timeout and came back; at their next silence the slab was given up at once.
- **Cause:** the time in which nothing could be done for a slab was reset only by a change of its copies. The rule: the timeout measures one outage.
- **Fix:** it is reset whenever all its copies are in reach.
- **Test:** `a_long_outage_that_is_over…` in the store's simulator; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a tester's notes: four times, all lenders were paused for longer than the timeout under an idle job, and then again for half of it under
  reads. The job went on.

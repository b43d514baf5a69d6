# A cluster with several lenders on each host refused arrays that fitted

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** nine lenders on three hosts refused the fifth array of 184 MiB, at 64% in use, in 9 runs of 16.
- **Cause:** the pair was chosen first, and a reservation gave up when nobody would stand by for that pair. The rule: pair and standby are chosen together.
- **Fix:** [making room](../store-making-room.md). Just two hosts needed [one more change](two-hosts-need-more-memory.md).
- **Test:** `a_cluster_that_is_sized_by_the_rule…` in the store's simulator; seen to fail without the fix.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** A second engineer tried 60 lenders on two hosts, and 120 on three. Found no false refusal.

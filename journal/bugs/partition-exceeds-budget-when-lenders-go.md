# A partition took a job over its budget when its lenders were cut off

**Status:** mended, by taking the change back. It was never released.

- **How it showed:** 24 lenders dropped every packet as 16 threads began a tuned partition. The job's sockets held 31 to 36 MiB, and it reached 518 of 512 MiB. With 12 lenders it reached 257 of 256.
- **Cause:** [drains had a wider window](../store-packed-writes.md#groups), and lines were to be evicted for what they used of it. But the budget bounds the *peak* resident size plus the sockets, and no eviction lowers a peak.
- **Fix:** drains share the one window again, and blocks are no longer held back for it. The sockets then hold under 6 MiB.
- **Test:** `drains_of_tuned_loops_that_cannot_be_sent_stay_under_the_cap` in `tests/e2e/tests/durability/unsent_writes.rs`; seen to fail without the fix.
- **Cost:** `pagerank` makes 23,000 sends again, not 14,700.
- **Found by:** a tester of the groups.
- **Attempts to break it:** none yet by anyone but its author.

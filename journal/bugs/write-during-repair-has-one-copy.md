# A write during a repair left the job with one copy that could be read

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** by reading. Such a write went to the source and to a copy that was still being filled, which is dropped if the source dies.
  To let it go on, the dead lender's copy was given up; so a lender behind a firewall that rejects lost its copy too, although it might have been the last.
- **Cause:** "on two lenders" was taken for "survives one crash". The rule: nothing leaves local memory before two complete copies have it.
- **Fix:** that path is removed. No copy is given up before its replacement is complete, and writes wait for that, as they always did for a silent lender.
  They still go on beside a pull that keeps every copy, as in a drain.
- **Test:** `writes_complete_to_slabs_that_lost_a_copy_only_once…` in `crates/store/tests/faults`; seen to fail without the fix. The simulator demands two copies on every route again, also while lenders only seem dead.
  The tests that held the old behaviour, there and in `operations.rs`, now make their writes meet a drain's pull.
- **Cost:** after a crash, a write waits for its slab's repair. [The earlier measurements](../store-writes-during-repair.md) of this design stand: about 1 s for slabs of 1 GiB at 25 Gbit/s, against 7-24 ms,
  and 2.6 s or more for a sweep over a heap of 80 GB. So the saved promise 13, that writes go on during a repair, is given up, and this misses the mark of 250 ms for a stall. It was not measured again.
- **Attempts to break it:** A second engineer tried `rejected-lender-has-the-last-copy`: a lender's callers were rejected during writes, and then
  another lender died. Found no loss. The fix gives up promise 13 of [the list](../../tests/promises/README.md), that writes go on during a
  repair.

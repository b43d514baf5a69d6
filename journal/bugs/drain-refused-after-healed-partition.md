# A drain was refused for copies that had been abandoned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** just after a partition had healed, `farside drain` said to add a lender; five seconds later it succeeded.
- **Cause:** it added up all that lenders held. The rule: spare and abandoned copies never cause a refusal.
- **Fix:** it counts each slab once, and compares that with what the others could hold. If only slabs with a single copy are in the way, it waits up to 10 s for their jobs to drop them.
- **Test:** `a_drain_just_after_a_partition…` in `repair.rs`; its case of freed slabs was seen to fail without the wait.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer ran the saved `drain-after-partition` with six new seeds, and nothing else. It held.

# After a crash, a write waits for its slab's repair

**Status:** mended, except for a flood of scattered writes, and after a second failure within the repair.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** the checker's `writes-during-a-repair` holds up the copying, and the writes wait as long. That breaks the saved promise 13.
- **Cause:** [a write must outlive one crash](write-during-repair-has-one-copy.md), and the lost lender's copy must stay whole, since a lender that seems dead may have the last one.
- **Fix:** [a patch](../store-patches.md). The new copy notes what is written to it, and can be finished from the lost lender's copy.
- **Test:** `repairs.rs` in `crates/store/tests/faults`; the simulator's `writes_that_go_on_beside_a_repair…`; and `writes-during-a-repair`, which was an expected failure.
- **Cost:** a slab that was written while its lender paused must now be copied, even if that lender returns.

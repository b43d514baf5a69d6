# A mapping that had lost its end needed twice its room to grow

**Status:** mended. One that has lost its middle is still copied, unless the addresses after it are free.

- **Found by:** a reader of the heap's code.
- **How it showed:** after a `munmap` of its end, `mremap` of 91 MiB to 104 was refused on lenders that hold 128.
- **Cause:** any cut marked the mapping as one that must be copied. So did having begun as a mere reservation.
- **Fix:** [`remap`](../../crates/heap/src/heap/mappings.rs) resizes the object if the mapping is all that is left of it. The mark is gone. Lines before a lost start stay uncommitted; `growth_without_a_start` in `advice.rs` shows that.
- **Tests:** `a_mapping_that_has_lost_its_end…` in the heap's tests and in `room.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Mappings were cut, written and grown again at random beside forks and lenders' failures, and large reservations were shrunk
  and grown. It held: the new parts read as zeros, and the reservations were granted as before.

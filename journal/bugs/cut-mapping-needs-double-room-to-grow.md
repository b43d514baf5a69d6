# A mapping that had lost its end needed twice its room to grow

**Status:** mended, also for [one that has lost its middle](#a-mapping-that-shares-its-object). A wasteful block of under 40 MiB is [still copied](rounded-sizes-break-the-sizing-rule.md) when it first grows.

- **Found by:** a reader of the heap's code.
- **How it showed:** after a `munmap` of its end, `mremap` of 91 MiB to 104 was refused on lenders that hold 128.
- **Cause:** any cut marked the mapping as one that must be copied. So did having begun as a mere reservation.
- **Fix:** [`remap`](../../crates/heap/src/heap/mappings.rs) resizes the object if the mapping is all that is left of it. The mark is gone. Lines before a lost start stay uncommitted; `growth_without_a_start` in `advice.rs` shows that.
- **Tests:** `a_mapping_that_has_lost_its_end…` in the heap's tests and in `room.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Mappings were cut, written and grown again at random beside forks and lenders' failures, and large reservations were shrunk
  and grown. It held: the new parts read as zeros, and the reservations were granted as before.

## A mapping that shares its object

One that has lost its middle shares its object with what lies beyond the hole, so the object cannot move. 400 MiB could not grow by 20 on lenders that hold 512.

- **Fix:** if there is no room for a copy, its whole lines go to a new object with the places that they have on the lenders. Only its two ends are copied.
- **Tests:** `a_mapping_that_has_lost_its_middle…` in the heap's tests and in `room.rs`.
- **Cost:** none, as it happens only after a refusal. Moving always would be faster than the copy, but would leave the new object on the old one's slabs, which then go back later.
- **Not chosen:** copying piece by piece, and freeing each. Another job could take the room half way, and neither mapping would then be whole.
- **Left:** a mapping that spans several objects, or has advice such as `MADV_DONTFORK`, still needs room for a copy.

# A block that `realloc` had shrunk kept all of its far memory

**Status:** mended for `realloc` to half or less. Open for mappings, and for small blocks that are freed in a scattered order.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** Python raised `MemoryError` with 10 MiB in use on lenders that hold 512, as `f.read(n)` allocates `n` bytes and then trims them.
- **Cause:** a block's lines are striped over all of its slabs, which go back only together. The rule: after a free, more is granted.
- **Fix:** `realloc` [copies](../../crates/heap/src/heap/mod.rs) a block that has shrunk to half of what it has reserved. If there is no room for the copy, the block stays.
- **Test:** `a_shrinking_block_gives_its_room_back…` in the heap's tests; seen to fail without the fix.
- **Cost:** that copy, and room for it meanwhile. However a block shrinks, its copies add up to less than its first size.
- **What is left:** a mapping cannot move, and nor can the small blocks that remain. Their lines would have to get new places on the lenders, which the
  snapshots of forked children refer to. That was not tried, for lack of time. `freed-memory-keeps-its-slabs` in `tests/bugs` shows both.
- **Attempts to break it:** a tester's notes: 687 random shrinks on three threads, of aligned and partly locked blocks, beside forks and on full lenders, kept every
  checked word and never failed; a block that grows and shrinks by turns is not copied. Held.

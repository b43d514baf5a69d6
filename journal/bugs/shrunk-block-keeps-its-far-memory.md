# A block that `realloc` had shrunk kept all of its far memory

**Status:** mended for `realloc` to half or less. [Mappings and small blocks](freed-memory-keeps-its-slabs.md) were mended later.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** Python raised `MemoryError` with 10 MiB in use on lenders that hold 512, as `f.read(n)` allocates `n` bytes and then trims them.
- **Cause:** a block's lines are striped over all of its slabs, which go back only together. The rule: after a free, more is granted.
- **Fix:** `realloc` [copies](../../crates/heap/src/heap/mod.rs) a block that has shrunk to half of what it has reserved. If there is no room for the copy, the block stays.
- **Test:** `a_shrinking_block_gives_its_room_back…` in the heap's tests; seen to fail without the fix.
- **Cost:** that copy, and room for it meanwhile. However a block shrinks, its copies add up to less than its first size.
- **Attempts to break it:** a tester's notes: 687 random shrinks on three threads, of aligned and partly locked blocks, beside forks and on full lenders, kept every
  checked word and never failed; a block that grows and shrinks by turns is not copied. Held.

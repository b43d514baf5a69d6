# Rounded sizes broke the rule for sizing a cluster

**Status:** mended for blocks of 128 KiB or more. Open for smaller ones, for mappings of a few MiB, and for blocks that `realloc` has made that large.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** lenders that hold 487 MiB by the rule refused 440 MiB in blocks of a power of two and a header.
- **Cause:** there are four size classes to each doubling, then whole pages, then whole lines. The rule allows a twentieth, and these took up to a quarter, or a half at a tuned site.
- **Fix:** once objects' last lines waste 16 MiB and a 64th of the heap, blocks that would waste over a twentieth of themselves are [runs of pages](../../crates/heap/src/heap/mod.rs).
- **Tests:** `rounding_of_large_blocks…` in the heap's tests, and `large_blocks_of_a_power_of_two…` in `room.rs`; seen to fail without the fix.
- **Cost:** speed was not measured. Such a block, of under 40 MiB, is no object of its own for sections, and is copied when it first grows, which a cluster with less room left than that refuses.
  Where such blocks keep being replaced by larger ones, the gaps between them can take a few percent more than their lines would have.
- **What is left:** `rounded-sizes-break-the-sizing-rule` in `tests/bugs`. Mappings and resized blocks stay objects, because those grow without a copy.
- **Attempts to break it:** a first fix also gave heavily used sizes 32 classes to each doubling, and the reproducer passed. A tester broke that: where records are replaced by slightly longer ones,
  each class strands its spans, and a heap of 290 MiB reserved up to 814 where it had taken 342. That was worse than the bug, so it was undone, and `blocks_that_grow_a_little…` holds the case.
  Small blocks would have to merge when they are freed, which takes metadata for each. The tester also had a run of 100 MiB refused its growth; blocks so large are objects again.
  A tester's notes: Records that were replaced by slightly longer ones broke the fine size classes, which took up to 2.8 times the heap, and a block of 100 MiB that had
  become a run could not grow in a nearly full cluster. Both cases pass since the fine classes were taken out and runs were kept to blocks that waste more than a
  twentieth; 68 further random runs held.

# Rounded sizes broke the rule for sizing a cluster

**Status:** mended for a power of two and a header, of any size. Other small sizes, and blocks that `realloc` has made large, are still rounded, as the guide says.
Three tests in the heap show what is left, and are expected to fail: `small_blocks_of_an_awkward_size…`, `small_arrays_of_which_most_grow…` and `blocks_that_have_grown_large…`.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** lenders that hold 487 MiB by the rule refused 440 MiB in blocks of a power of two and a header.
- **Cause:** there are four size classes to each doubling, then whole pages, then whole lines. The rule allows a twentieth, and these took up to a quarter, or a half at a tuned site.
- **Fix:** once objects' last lines waste 16 MiB and a 64th of the heap, blocks that would waste over a twentieth of themselves are [runs of pages](../../crates/heap/src/heap/mod.rs).
- **Tests:** `rounding_of_large_blocks…` in the heap's tests, and `large_blocks_of_a_power_of_two…` in `room.rs`; seen to fail without the fix.
- **Cost:** speed was not measured. Such a block, of under 40 MiB, is no object of its own for sections, and is copied when it first grows, which a cluster with less room left than that refuses.
  Where such blocks keep being replaced by larger ones, the gaps between them can take a few percent more than their lines would have.
- **What was left:** small blocks and mappings: see [below](#a-class-for-a-header). Resized blocks stay objects, because those grow without a copy.
- **Attempts to break it:** a first fix also gave heavily used sizes 32 classes to each doubling, and the reproducer passed. A tester broke that: where records are replaced by slightly longer ones,
  each class strands its spans, and a heap of 290 MiB reserved up to 814 where it had taken 342. That was worse than the bug, so it was undone, and `blocks_that_grow_a_little…` holds the case.
  Small blocks would have to merge when they are freed, which takes metadata for each. The tester also had a run of 100 MiB refused its growth; blocks so large are objects again.
  A tester's notes: Records that were replaced by slightly longer ones broke the fine size classes, which took up to 2.8 times the heap, and a block of 100 MiB that had
  become a run could not grow in a nearly full cluster. Both cases pass since the fine classes were taken out and runs were kept to blocks that waste more than a
  twentieth; 68 further random runs held.

## A class for a header

`meter-billing` was refused on lenders that were sized for its stock peak. Its arrays are 32 bytes and a power of two, and most grow from 96 bytes to 544.

Seven classes were added, each 32 bytes above a power of two, from 288 to 16,416. A far span may now waste a twentieth, not an eighth. And once the last lines of mappings would waste 16 MiB and a 64th of the heap, further wasteful ones share lines.
The test is `small_blocks_and_mappings…`, and the reproducer passes.

| `meter-billing --mb 600`, whose stock peak is 649 MiB; one run each | Reserved before | After |
|---|---|---|
| Untuned | 860 MiB, 1.33 times | 788, 1.21 |
| Tuned | 930, 1.43 | 850, 1.31 |

**The guess that it was all rounding was wrong.** Rounding was about a third of the excess. By the sums, most of the rest is spans of 288 bytes: an eighth of the arrays stay at that size, so no span empties, where glibc merges the gaps and uses them for the next size.

| Option, by reasoning | Against it |
|---|---|
| Merge free neighbours, with two bits for every 16 bytes | 1.6% of the heap is a fifth of an 8% budget, and `free` would need it for every block |
| Boundary tags in the blocks | Each `free` of an evicted block would fault |
| Give a span's free pages to other classes | With one slot in eight alive, one page in seven is free |
| Classes fitted to the sizes seen | That is the first fix again, for sizes that drift |

So the guide names the case. No rule from the resident peak alone can hold for every program while nothing is overcommitted: a program may allocate any amount that it never touches.

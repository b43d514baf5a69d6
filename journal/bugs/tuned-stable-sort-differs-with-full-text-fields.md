# A tuned stable sort gave another order if its comparator read beyond an element

**Status:** mended, as far as the stock order does not depend on stale bytes of the stack.

- **Found by:** a test from outside, at b145d9d3. The journal had admitted it.
- **How it showed:** rows end in a `char code[4]` without a terminator, and the comparator is `strcmp`. The tuned build printed another digest, also outside a job.
- **Wrong guess:** the report, and we, blamed [the order of the merges](../stable-sort-depth-first.md). That sort was never reordered: clang says that `strcmp` may read anything. We saw that only when the first fix did not mend it.
- **Causes:** there were two.
  1. While it inserts a row, the library compares a copy on its stack, so `strcmp` reads past that. In the stock frame the next byte was a zero that the loader had left. In the rewritten frame it was the count of rows.
     The stock result is itself chance: with `LD_BIND_NOW=1` the stock build prints another digest.
  2. The admitted one was real for other comparators: `memcmp` of too many bytes, a loop, a computed index, or `(&a + 1)->id`. Five of six such sorts differed.
- **Fixes:**
  1. The library's copy [ends with a zero](../../crates/pass/src/stable_sort/terminators.rs) wherever it is read as text. So all versions agree, and they agree with a stock build whose stale byte is zero.
     To freeze that function in its stock frame was the other way. It would still meet other stale bytes, and every sort by `strcmp` would lose its plan.
  2. A sort is reordered only if its merges [keep to their elements](../../crates/pass/src/stable_sort/extent.rs). Once inlined, a comparator's `a[1]` looks like the library's own step, so no test of offsets modulo the width would do.
     But in a merge's innermost loop the library uses its cursors as they are. There every access must be a constant step from a cursor, within the width, and no loop may lie deeper.
- **Tests:** `the_librarys_copy_of_an_element_ends_its_last_text` and `a_comparator_that_reads_beyond_its_element…` in `tests/e2e/tests/tuning/sorts.rs`. Both programs were seen to differ without the fixes.
- **Cost:** one byte and one store for such a copy. A comparator with a loop or a computed index keeps the library's order, and so sweeps about three times as often. `a_stable_sort_sweeps_far_memory_only_for_its_last_levels` shows that plain ones do not.
- **What is left:** a move constructor that reads the element before its source is not seen, if the move assignment does not.

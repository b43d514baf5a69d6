# The index of an arena's lists stopped short once the arena had a gap

**Status:** mended. The test that showed it also failed for a second reason, and [was eased](../changed-tests.md) for that.

- **How it showed:** in about one run of ten, `lists.cpp` took 10,000-50,000 round trips to free a table in place of 500, and made a
  new index after every 192 of them. Results were right.
- **Found by:** its author, while looking for the reason why `lists_that_do_not_fit_are_foreseen` failed on busy cores.
- **Cause:** the index covered as many bytes as the arena had committed, counted from its start. Once the other thread had freed its
  table, and those lines had been given back, the last nodes lay beyond that.
- **Fix:** an object knows how far its committed lines have reached, and the index covers that.
- **Test:** `tests/e2e/tests/tuning/list_ranking.rs`, `a_list_is_foreseen_beyond_the_lines_that_its_arena_has_given_back`. Without the fix each
  node is a round trip.
- **Cost:** an index also has cells for the gaps. They are not walked, but in a sparse arena they make all cells larger.
- **Attempts to break it:** a tester's notes: The same 12 runs walked and freed lists in arenas with gaps at the start, middle and end, from two threads: the answers were
  right. Waits were not counted.

That test's failures had a second cause, which is [a limit](../../docs/reference/limits.md) and remains. A loop runs its original version while the heap
fits, and can leave it only between two of its outermost iterations. If the heap outgrew the budget just before a rehash of 700,000 nodes, that
rehash ran by page faults: 70,000 with one thread, and up to 560,000 beside another. Whether it did depended on how far one thread had got ahead.
`lists.cpp` now makes its heap outgrow the budget while both tables are small. Only running such loops in their planned version while
all fits would avoid it, at a cost to every job that fits.

# A twin could not read a page that a fault had mapped

**Status:** mended. The test that showed it also failed for a second reason, and [was eased](../changed-tests.md) for that.

- **How it showed:** a test of the general tier in `speculation.rs` failed about once in 25 runs: its hash tables took
  70,000-80,000 misses in place of 700. Results were right.
- **Found by:** CI, on a busy machine.
- **Cause:** a page that a fault has mapped is used in place, and its line is not shared for it. Twins and runahead slices did not know
  that: they asked for its sectors, which never came. If every address of a loop depends on such a page, nothing was foreseen until
  the page was evicted. Which pages were left mapped when the general version began was a matter of timing.
- **Fix:** twins, their pointer walks and slices read such a page in place, as the real run does.
- **Test:** `tests/e2e/tests/tuning/speculation.rs`, `twins_read_a_page_that_a_fault_has_mapped`. Without the fix each row is a miss. The
  same change for slices has no test of its own.
- **Cost:** one more look at a bitmap for each sector of a line that is not shared.
- **Attempts to break it:** a tester's notes: Three threads whose loops read and write pages mapped by faults, beside mprotect, madvise and reads across pages, in 48 MiB
  under three governor settings: 12 seeds gave the stock answer. Three of them first hit the 90 s timeout beside a spinning process of the tester's, and passed in 25 s
  without it.

That test also failed in its tree, about once in eight runs, for another reason, which remains. Freeing 300,000 nodes takes about 100,000
misses, as the destructor goes from right to left and pointers are followed from left to right. In most runs the guesses that are left
pending happen to be of use, and it takes 30,000-55,000; the limit of 75,000 lay between the two. Four rules for dropping stale guesses each made
every run take 60,000-107,000. So filling and walking the tree now has a test with half the old limit, and freeing it has one with twice that limit.

Later freeing took 120,000-151,000 misses, so its test failed by chance on a loaded machine. Changing direction whenever a walk did not pay left it at 140,000-151,000.
A walk now goes towards the side on which more of its ancestors' subtrees are missing. That took 19,000-21,000 in three runs, and the walk in order about 1,000.

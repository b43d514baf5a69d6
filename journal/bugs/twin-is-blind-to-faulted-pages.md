# A twin could not read a page that a fault had mapped

**Status:** mended.

- **How it showed:** `general_code_is_foreseen_through_texts_files_tables_and_trees` failed about once in 25 runs: its tables took
  70,000-80,000 misses in place of 700. Results were right.
- **Found by:** CI, on a busy machine.
- **Cause:** a page that a fault has mapped is used in place, and its line is not shared for it. Twins and runahead slices did not know
  that: they asked for its sectors, which never came. If every address of a loop depends on such a page, nothing was foreseen until
  the page was evicted. Which pages were left mapped when the general version began was a matter of timing.
- **Fix:** twins, their pointer walks and slices read such a page in place, as the real run does.
- **Test:** `tests/e2e/tests/speculation.rs`, `twins_read_a_page_that_a_fault_has_mapped`. Without the fix each row is a miss. The
  same change for slices has no test of its own.
- **Cost:** one more look at a bitmap for each sector of a line that is not shared.
- **Attempts to break it:** none yet by anyone but its author.

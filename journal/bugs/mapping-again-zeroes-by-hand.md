# A loop that mapped and unmapped 1 MiB had become 75 times as slow

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** in two seconds it made 925 to 1,763 rounds, against about 90,000 in 0.3.0.
- **Cause:** since [mappings have areas of their own](unmapped-far-pages-keep-their-bytes.md), a hole was zeroed when it was mapped again, even in a line that had been discarded. While the heap fits, that faulted in every page.
- **Fix:** a hole in an idle line is known to hold zeros. The loop makes 63,000 to 70,000 rounds (one run in each of two budgets, on a crowded machine).
- **Test:** `a_line_that_has_been_emptied_is_not_zeroed_again` in `heap`, which counts the bytes touched.
- **Cost:** the two calls of `mprotect` remain.

# A large `qsort` missorted rows that point into themselves

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a stock program sorted 600,000 rows of 128 bytes in 48 MiB, and 239,283 were out of order.
- **Cause:** glibc sorts pointers to rows of over 32 bytes, so they stay in place until the last comparison. The runtime's `qsort` moved them between comparisons. Comparators that keep state could tell too.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md). Its leak at a `longjmp` or an exception, and its other order for a comparator that overflows, went with it.
- **Test:** `qsort_compares_wide_rows_where_they_lie` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

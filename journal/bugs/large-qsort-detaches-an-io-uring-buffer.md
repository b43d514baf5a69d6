# After a large `qsort`, a registered `io_uring` buffer wrote stale data

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** the file held two sorted runs, unmerged, and the status was 0.
- **Cause:** the runtime's `qsort` discarded the array's pages before it overwrote them, while the kernel kept the old ones pinned.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `qsort_keeps_the_pages_that_io_uring_holds` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

# A tuned stable sort wrote to pages that were protected after it began

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** no fault came, and all 1,536 pages of an incremental checkpoint were wrong.
- **Cause:** the sort asked only at its start whether its array was plain memory, and then wrote straight to the lenders.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `a_stable_sort_meets_a_write_barrier_that_is_set_meanwhile` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

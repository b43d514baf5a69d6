# A tuned stable sort gave another result with a comparator that remembers

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a comparator numbered its keys as it met them, and another customer came first.
- **Cause:** the external merge sort compared in another order, as did the rewrite that sorted depth first.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `a_stable_sort_compares_in_the_librarys_order` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

# A tuned stable sort of a column with NaNs gave another result

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** 16 million doubles, one in a thousand a NaN, had another digest than in the stock build. The documents had made that a limit.
- **Cause:** the external merge sort compared other pairs, which matters where `<` is no consistent order.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `a_stable_sort_leaves_nans_where_the_library_does` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

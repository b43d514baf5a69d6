# Once tuned, `memcmp` returned another value

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** a helper in another file returned -1 for 149,965 pairs of keys, and for 18,822 in the stock build. The signs agreed.
- **Cause:** inlining showed LLVM the length. Its own code then gave -1 or 1, where glibc gives the difference of two bytes.
- **Fix:** a call of `memcmp`, `strcmp` or `strncmp` whose value goes further than a test of its sign [is settled](../../crates/pass/src/settle/comparisons.rs) before any inlining. It is expanded if the stock build expands it, and otherwise stays glibc's.
- **Left alone:** the finder also saw `x << k | x >> (64 - k)` change for a `k` of 0. That is undefined in C.
- **Test:** `comparisons_return_the_stock_builds_values` in `tests/e2e/tests/tuning/sameness.rs`; its program gave other values without the fix.
- **Cost:** such a helper still calls glibc once it is inlined. Not measured.

# `MADV_DONTNEED` across an unmapped page discarded nothing

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** the call failed with `ENOMEM`, as on Linux, but the pages kept their bytes.
- **Cause:** Linux advises all that is mapped before it reports a hole. We checked first.
- **Fix:** the mapped parts are advised first.
- **Test:** `advice_applies_on_both_sides_of_a_hole` in `tests/e2e/tests/memory/advice.rs`; seen to fail without the fix.
- **Cost:** none.

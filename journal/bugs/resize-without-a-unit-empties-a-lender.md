# `farside resize ADDRESS 32` emptied the lender

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the command said that the lender "lends 0 B".
- **Cause:** a number without a unit is bytes, and was rounded down to whole slabs.
- **Fix:** a size that would round to nothing is refused, unless it is 0.
- **Test:** `a_size_without_its_unit_empties_no_lender` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** none.

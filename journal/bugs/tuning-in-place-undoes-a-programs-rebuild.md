# Tuning in place undoes a program's rebuild

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** `farside tune -o job -- ./job` put the old code back over a `job` that had been built again meanwhile.
- **Cause:** [the same mistake](tuning-a-library-in-place.md) had been mended only for libraries.
- **Fix:** one function writes both.
- **Test:** `changed_inputs.rs`; each of its tests fails without the fix.
- **Cost:** none.

# Assembly that names a global computed wrongly

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** 10 in place of 6, even untuned.
- **Cause:** the second link made the variable private, and LLVM shrank it to a byte.
- **Fix:** that of [the tuning that failed](tune-fails-on-global-named-in-assembly.md).
- **Test:** `variables_that_assembly_changes…` in `tests/e2e/tests/toolchain/relinking.rs`. Its finder's script was seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A global and a static that assembly adds to gave the stock output, untuned and tuned. No wrong answer was found.

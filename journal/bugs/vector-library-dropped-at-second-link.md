# `-fveclib=libmvec` was lost at the second link

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** suspected from one run, in which `exp` differed from the stock build even untuned. The test confirms it.
- **Cause:** the choice of a vector library is not in the bitcode, so the calls became plain ones, which round otherwise.
- **Fix:** an object whose machine code calls a `_ZGV` vector function keeps that code. `tune` and `explain` say so.
  With the user's own `-flto` there is no such code: the program goes without hints, and tuning refuses it.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `calls_to_a_vector_library_stay`; seen to fail without the fix.
- **Cost:** the loops of such a file are served by page faults.
- **Attempts to break it:** A second engineer put such an object in a program, an archive and a shared library. Each tuned build gave the stock
  build's bits. With `-flto`, tuning refused it as described.

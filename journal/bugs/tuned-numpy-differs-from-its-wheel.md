# A tuned numpy differed from its wheel

**Status:** mended. It was in no release.

- **Found by:** [comparing 180,087 cases](../driver-python-packages.md#attempts-to-break-it) with the wheel of numpy 2.4.6.
- **How it showed:** NaN or a float out of range became another unsigned integer; `fmax(0.0, -0.0)` had the other sign; a `float32` remainder warned of overflow;
  and `matrix[:, None][index]` had another stride for its axis of length 1.
- **Cause:** all of numpy's core was compiled again, by clang, and C leaves the first three to the compiler. The stride came from the recipe, which sends `matrix[index]` to `take`.
- **Fix:** the wheel's own library is loaded, and [only the functions that we tune are grafted onto it](../../crates/driver/recipes/graft.py). They move, compare, add or multiply items, and cast none.
  An array or an index with an axis of length 1 no longer goes to `take`.
- **Rejected:** compiling the other files with the machine's GCC. Built wholly by GCC 12, numpy agreed with its wheel, which GCC 14 built, in those three corners, but not in the reductions of `complex128`.
  Each other version of GCC would be another risk.
- **Test:** `corners` in [numpy's training](../../crates/driver/recipes/train_numpy.py), which every tuning compares with the installed package. `tests/numpy/check --tuned` runs it.
- **Cost:** the wheel must have its symbols, as the published ones do. The build is far shorter: it compiles 13 files, where it took 324 steps.

# Scripts could tell tuned pandas, pyarrow and numpy from the installed ones

**Status:** mended.

- **Found by:** tests from outside.
- **How it showed:** in nine ways.
  - With pandas 2.2, `.loc[a:b]` on a slice returned no rows once `is_unique` had been asked, and a group-by on two columns could not be iterated.
  - numpy 2.0 rejected `uint64` indices.
  - On large columns only, pyarrow's `array_sort_indices` returned another class, a sorted frame had chunks that no record batch takes, and `dictionary_encode` crashed. With pyarrow 16 the calls failed.
  - A forked worker waited for ever for the lock of a `cached_property`. `call_function` and an index's engine could not be pickled.
- **Cause:** recipes replaced functions and classes with ours, which had the right values and differed in the rest. They did so on any version.
- **Fix:** all Python stand-ins are deleted, and so is each edit of C or Cython whose answer is not unique. A recipe serves only listed versions' published wheels; any other is left alone, with a message.
- **Test:** `a_package_whose_build_cannot_be_repeated_is_left_alone` in `tuned_packages.rs`, for the versions. `tests/numpy/check --tuned` runs the packages' own tests, and `tests/numpy/test_unchanged.py`.
- **Cost:** [large, for text, for igraph and for pandas' large tables](../driver-python-exactness.md#what-went-and-what-that-costs).

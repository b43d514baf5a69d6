# Tuned scipy turned the GIL on

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** on Python 3.14t, importing `csgraph` warned, and enabled the GIL.
- **Cause:** the recipe ran Cython without scipy's own `freethreading_compatible`.
- **Fix:** it gives that directive.
- **Test:** CI has no such Python, so `scipys_recipe_declares_its_modules_fit_for_free_threading` checks what Cython is told. `tests/numpy/test_unchanged.py` would see the warning itself on one. The first case passes on 3.14t at ee383114.
- **Cost:** none.

# Tuned scipy turned the GIL on

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** on Python 3.14t, importing `csgraph` warned, and enabled the GIL.
- **Cause:** the recipe ran Cython without scipy's own `freethreading_compatible`.
- **Fix:** it gives that directive.
- **Test:** none in CI, which has no such Python.
- **Cost:** none.

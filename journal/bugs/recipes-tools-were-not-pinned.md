# scipy could not be tuned on Python 3.12

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** its build failed, and it was left alone with a warning.
- **Cause:** the recipes took the newest numpy, Meson and Ninja as tools.
- **Fix:** their versions are pinned.
- **Test:** none in CI, which has one Python. `tests/numpy/check --tuned` builds with these versions.
- **Cost:** none.

# scipy could not be tuned on Python 3.12

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** its build failed, and it was left alone with a warning.
- **Cause:** the recipes took the newest numpy, Meson and Ninja as tools.
- **Fix:** their versions are pinned.
- **Test:** `a_recipe_takes_no_newer_tool_than_it_was_checked_with`, and `every_tool_has_one_version`. The first case passes on 3.12 at ee383114. `tests/numpy/check --tuned` builds with these versions.
- **Cost:** none.

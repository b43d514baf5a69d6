# scipy's recipe ignored a compiler that failed

**Status:** mended. It was in no release.

- **Found by:** reading the recipe.
- **How it would show:** if one of the compilers was killed, as for lack of memory, `_sparsetools` was linked without that object. It then entered the cache, where every later tuning would find it.
- **Cause:** `wait` without an argument always succeeds.
- **Fix:** the recipe waits for each process by its id.
- **Test:** `scipys_recipe_fails_if_any_compiler_does`, with a mock compiler; the status was 0 without the fix.
- **Cost:** none.

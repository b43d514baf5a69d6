# A program that called `dlopen` was refused, although it did not use `$ORIGIN`

**Status:** mended.

- **Found by:** a test from outside. It came with [the fix for `$ORIGIN`](tuned-program-in-another-folder-loads-another-library.md).
- **How it showed:** `farside tune -o out/p -- build-14:00/p` ended with "the loader cannot be told to look in". So did a `$` in the folder's name, and a program with `--wrap=dlopen` was refused for any other folder.
- **Cause:** every program that imports `dlopen` got our wrapper, or was refused if it could not have it. And a colon was taken to be as bad in a name for `dlopen` as in a run path, though only that is split.
- **Fix:** such a name may have a colon. Where the wrapper is still impossible, the program is refused only if its code or data spells the token out.
- **Test:** `a_program_that_opens_libraries_without_the_token…` in `tests/e2e/tests/toolchain/origins.rs`, which failed before.
- **Cost:** none. In those two rare cases, a token that the program puts together itself means the new folder.

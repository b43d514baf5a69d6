# `--as-needed` dropped libraries that the stock link keeps

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a constructor did not run, or the program ended with status 127.
- **Cause:** GNU ld counts references from other libraries and from dead code, and lld does not.
- **Fix:** lld is told to keep each library that [GNU ld's trial](override-is-lost-for-an-indirect-library.md) has kept.
- **Test:** `what_gnu_ld_does_for_the_libraries_of_libraries` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none beyond that trial.
- **Attempts to break it:** a tester's notes: Libraries that only dead code or another library refers to were kept, in the stock order, with rival definitions too.
  Broken: if such a library has no soname and is named by a bare file name, the link now fails
  ([as-needed-fails-the-link-of-a-bare-library-name](as-needed-fails-the-link-of-a-bare-library-name.md)).

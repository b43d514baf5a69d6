# A program with a library from /usr/local/lib could not be tuned

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** `farside tune` said that GNU ld had linked it.
- **Cause:** GNU ld has folders of its own to search, and lld has none.
- **Fix:** those of `ld --verbose` are added to the line.
- **Test:** `a_library_in_a_folder_that_only_gnu_ld_knows` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** one more short process for each link.
- **Attempts to break it:** a tester's notes: A program with a static archive there now links by lld and tunes. The archive's own loop was not profiled, and is left to
  page faults.

# A version script from a pipe failed the link

**Status:** mended.

- **Found by:** a tester of [the fix](piped-response-file-loses-its-flags.md) for response files.
- **How it showed:** the linker found it empty.
- **Cause:** it had been read for the bundle.
- **Fix:** it is copied to a file first.
- **Test:** `rivals_that_are_weak_shared_or_static…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: `--version-script=<(...)` linked and tuned. With a comma in place of `=` the link still fails
  ([piped-script-after-a-comma-fails-the-link](piped-script-after-a-comma-fails-the-link.md)).

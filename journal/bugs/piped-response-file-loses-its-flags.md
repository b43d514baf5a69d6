# `farside-cc` dropped the flags of a response file that was a pipe

**Status:** mended.

- **Found by:** a tester of the fix for Intel's syntax, which had caused it.
- **How it showed:** with `@<(echo -DN=7)` the program was built without that flag, and without a word. A source from a pipe could give an empty object.
- **Cause:** the wrapper read the pipe, and clang found it empty. The rule: a pipe is read once.
- **Fix:** clang gets the flags that were read, and no compilation that names a pipe is repeated.
- **Test:** `flags_and_sources_that_come_through_pipes` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a source in Intel's syntax is not tuned if it comes from another pipe than [standard input](table-in-a-coroutine-differs.md#through-a-pipe).
- **Attempts to break it:** a tester's notes: nested response files in a pipe, a named pipe, `@/dev/null`, a source from a pipe and an object to `/dev/stdout` held. A
  version script or dynamic list from a pipe is still read twice, and fails the link ([piped-version-script-fails-the-link](piped-version-script-fails-the-link.md)).

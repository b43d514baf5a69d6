# `LD_RUN_PATH` was ignored

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** the program loaded the system's library in place of the user's.
- **Cause:** lld never reads it, and GNU ld does not beside the runtime's `-rpath`.
- **Fix:** it is added as `-rpath` to a line that has none.
- **Test:** `what_gnu_ld_does_for_the_libraries_of_libraries` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: `$ORIGIN` in the variable held, untuned and tuned, and `-r` and `-static` links still work with it set.

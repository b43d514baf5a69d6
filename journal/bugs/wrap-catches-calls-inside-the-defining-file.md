# `--wrap` also caught the calls inside the file that defines the function

**Status:** mended in part: such a program is right, but [cannot be tuned](../../tests/bugs/README.md).

- **Found by:** a tester of users' programs.
- **How it showed:** another answer than the stock build's.
- **Cause:** GNU ld wraps only undefined references, and lld all.
- **Fix:** GNU ld links if an object refers to a wrapped symbol of its own. Trial links also no longer write the user's map or other reports.
- **Test:** `a_file_that_calls_its_own_wrapped_function…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program is tuned only with `-fuse-ld=lld`.
- **Attempts to break it:** a tester's notes: An ordinary `--wrap` between files, with `-g`, is still linked by lld and tunes.

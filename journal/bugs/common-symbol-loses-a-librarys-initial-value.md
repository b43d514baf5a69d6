# Under `-fcommon`, a variable lost the value that a library gives it

**Status:** mended in part: such a program is right, but [cannot be tuned](../../tests/bugs/README.md).

- **Found by:** a tester of users' programs.
- **How it showed:** zero in place of the initial value, even untuned.
- **Cause:** GNU ld lets a library's definition satisfy a common symbol, and lld does not.
- **Fix:** GNU ld links if the two trials differ over a common symbol.
- **Test:** `a_common_variable_that_a_library_initialises` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program is tuned only without `-fcommon`.
- **Attempts to break it:** a tester's notes: A common `optind` now starts at 1, as in the stock build; a common symbol shared with the user's own library, and a whole
  program built with `-fcommon`, still tune. A common `environ` is null in the stock build but set in Farside's.

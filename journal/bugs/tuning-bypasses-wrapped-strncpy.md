# Tuning bypassed the program's wrapper of `strncpy`

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** 999,000 of a million fields lacked the zero that the wrapper adds.
- **Cause:** the call was spelt out as a length and a copy, whatever the link bound its name to.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `a_wrapper_gets_the_programs_calls_and_no_others` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

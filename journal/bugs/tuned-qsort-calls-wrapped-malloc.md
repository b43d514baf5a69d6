# A tuned `qsort` called the program's wrapper of `malloc`

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a program with `--wrap=malloc` counted 3,000,001 allocations for 1.
- **Cause:** the copy of `qsort` was linked into the program, so its calls were wrapped. glibc's are not.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `a_wrapper_gets_the_programs_calls_and_no_others` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

# A tuned `fprintf` read its text before it had the stream's lock

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a row's old name was printed after the line that said it was renamed, in 30 to 40% of renamings.
- **Cause:** far text was copied to the stack before the call.
- **Fix:** [copies of text](../no-stand-ins-for-sorts.md) go only to functions that neither lock, allocate nor reach the program's code.
- **Test:** `fprintf_reads_its_text_under_the_streams_lock` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

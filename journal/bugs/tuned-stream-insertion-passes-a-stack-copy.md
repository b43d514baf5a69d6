# A tuned `out << text` gave the program's `streambuf` a short-lived copy

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a buffer that read its pieces at the flush printed other text in each run.
- **Cause:** far text was copied to a stack slot, and `__ostream_insert` passes its pointer on to a virtual function.
- **Fix:** [copies of text](../no-stand-ins-for-sorts.md) go only to functions that neither lock, allocate nor reach the program's code.
- **Test:** `a_streams_buffer_is_given_the_text_itself` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.

# A recursion that passes a record through a pointer overflowed a fiber

**Status:** mended.

- **Found by:** a tester of [the fix](jumps-with-a-record-overflow-the-stack.md) that had caused it.
- **How it showed:** a level took 256 bytes for 144.
- **Cause:** the function had lost its plain copy, but was still rewritten.
- **Fix:** it is left as it was.
- **Test:** `a_function_that_takes_a_record_keeps_its_frame…` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** a function that takes a large record by value is not tuned if it calls through a pointer or into a library.
- **Attempts to break it:** a tester's notes: only its own program was run, at -O2, -O3 and -Os. It held.

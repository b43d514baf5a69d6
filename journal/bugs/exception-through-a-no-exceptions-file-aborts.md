# An exception through a file built with `-fno-exceptions` ended a tuned program

**Status:** mended.

- **Found by:** a tester of [the fix](exception-through-a-c-file-aborts.md) for C.
- **How it showed:** `bad_alloc` ended in `std::terminate`.
- **Cause:** as for C, but the fix had spared names of C++.
- **Fix:** it covers every imported function.
- **Test:** `an_exception_passes_through_a_function_of_c` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: the same twelve, and three wrappers of `new` in such a file, were all caught. It held.

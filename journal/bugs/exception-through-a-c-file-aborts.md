# An exception that passed through a file of C ended the program

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a callback threw through a C function, and the program ended in `std::terminate`. The stock build catches it.
- **Cause:** clang says that C never unwinds. Once the second link had imported the function, the caller's `catch` was deleted.
- **Fix:** a module of C++ [forgets that claim](../../crates/pass/src/settle/mod.rs) about imported functions. An untuned link imports none.
- **Test:** `an_exception_passes_through_a_function_of_c` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: the same through a C++ file built with `-fno-exceptions` is right untuned, but aborts once tuned, also on a cluster's
  refusal ([exception-through-a-no-exceptions-file-aborts](exception-through-a-no-exceptions-file-aborts.md)).

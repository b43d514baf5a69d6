# An untuned recursion overflowed if it passed through a callback, or was built with `-flto`

**Status:** mended. The fix below left it open in Rust, and where a library calls back a function that it was given earlier. So [the second link was deleted](../driver-untuned-programs-are-linked-once.md),
and that fix with it. `an_untuned_recursion_through_a_callback_that_a_library_has_kept_fits_its_stack` in `tests/e2e/tests/toolchain/relinking.rs` was seen to fail before that.

- **Found by:** a tester of [the fix](untuned-recursion-overflows-its-stack.md) for direct recursions.
- **How it showed:** `SIGSEGV` at half the depth that the stock build reaches.
- **Cause:** the link that adds hints saw no cycle, or did not look, and compiled the file again.
- **Fix:** it also [follows calls through pointers](../../crates/pass/src/frames/mod.rs) between files, by their types, and takes whoever is handed a function to call it. With `-flto`, a program with any cycle keeps its first link.
- **Test:** `an_untuned_recursion_through_a_callback_fits_its_stack` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a file, or with `-flto` the whole program, has no hints until it is tuned. Not measured.
- **Attempts to break it:** a tester's notes: Only a tail recursion of three million calls through a library's callback was tried. It held.
  Once the second link was deleted, a tester compared the machine code of a program of three files with the stock build's, at four levels of optimisation and with `-flto=thin`. Its `main` and `sum` were the same.

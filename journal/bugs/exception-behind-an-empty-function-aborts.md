# An exception that passed the function behind an empty one ended the program

**Status:** mended.

- **Found by:** a tester of the link, under `-fbasic-block-sections=all`; at plain `-O2` by its author, by reading.
- **How it showed:** `std::terminate`, where the stock build catches the exception. So it did with both `-mcmodel=large` and `-flto`.
- **Cause:** a function that cannot be reached has no code. lld's table for the unwinder lists it in place of the next one, which has the same address. lld also [sorts that table wrongly](large-code-model-catches-no-exception.md).
- **Fix:** after each link by lld, [the table is made again](../../crates/driver/src/link/unwinding.rs) from the frames' descriptions. The rule that gave large code to GNU ld is gone, so such a program can be tuned.
- **Test:** `an_exception_is_caught_once_tuned_or_with_lto_or_behind_an_empty_function` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** each link reads its output once more. Not measured.
- **Attempts to break it:** a tester's notes: Exceptions were caught as in the stock build in about 30 builds, with and without LTO, `--icf`, `--gc-sections`, PIE and
  stripping, and through a shared library. It held.

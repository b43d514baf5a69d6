# Files with `-flto` ran their constructors after those of later files without it

**Status:** mended.

- **Found by:** a tester of [the fix](file-without-lto-is-inlined-by-the-link.md) that keeps such files out of LTO, which had brought it to our own objects.
- **How it showed:** a file registered itself in a table that had yet to be constructed.
- **Cause:** GNU ld puts what LTO compiles in the place of the first such file, and lld puts it last.
- **Fix:** if there are constructors on both sides, and lld was not asked for, [the objects' machine code is linked](../../crates/driver/src/link/gnu.rs), in the order of the line.
- **Test:** `without_lld_being_asked_for_they_run_in_the_order_of_the_line` in `tests/e2e/tests/relinking.rs`. Seen to fail without the fix.
- **Cost:** such a link does no LTO, and with a full `-flto` its files are tuned one by one.
- **What is left:** [the result is that of a build without LTO](../../tests/bugs/mixed-link-does-no-lto/run). So a last bit can differ from the stock build's, and a file without the flag that stands between two with it runs its constructors there, not after both.
- **Attempts to break it:** a tester's notes: Six mixed builds of a project of seven files, with coroutines, OpenMP and both kinds of LTO, agreed with the stock build,
  untuned, tuned and far. But to include `<iostream>` on both sides is enough to switch LTO off, and a last bit then differed.

# `--as-needed` kept a library that the stock link drops

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** of two shared libraries with one function, the program called the one that stood before its caller on the line.
- **Cause:** the two trial links' libraries were compared in one direction only.
- **Fix:** a library that only lld keeps [leaves the line](../../crates/driver/src/link/gnu.rs). If another trial still has it, as from a script, GNU ld links.
- **Test:** `a_library_that_is_not_yet_needed_is_dropped` in `tests/e2e/tests/toolchain/linkers.rs`; seen to fail without the fix.
- **Cost:** one more trial for such a link.
- **Attempts to break it:** a test from outside found that an early `-lm` could no longer be tuned, as `libm.so` is a script. That is mended: `a_library_that_a_script_names_is_dropped_too`.
  It also found that a library which is named both before and after the objects is loaded earlier than in the stock build. That is open, and no fix has been tried.

# A file that was compiled without `-flto` took part in LTO all the same

**Status:** mended.

- **Found by:** a tester of [the fix](users-lto-folds-otherwise.md) for `-flto=thin`, as a last bit; the rest by its author, by reading.
- **How it showed:** even untuned, code that [breaks the rules on aliasing](aliasing-across-a-call-is-lost.md) answered wrongly, although its file had been given `-fno-lto` for that reason.
- **Cause:** all our objects carry bitcode, and a link with `-flto` compiled all of it.
- **Fix:** without that flag, the bitcode's section [gets a name](../../crates/driver/src/link/member.rs) that no linker knows. An untuned program keeps such a file's machine code, and tuning
  replays the first link's arithmetic with those files apart.
- **Test:** `a_file_that_is_compiled_without_lto_stays_out_of_it` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** beside files with `-flto`, or in a Rust program, such a file has no hints until it is tuned. Objects of an earlier release behave as before.
- **Attempts to break it:** a tester found that it [changed the order of constructors](lto-beside-plain-files-reorders-constructors.md).
  A tester's notes: Mixed links of C, C++ and Rust, with archives, stripped archives, `--wrap`, `fesetround` and GNU's linkers, held, but for one thing: with the default
  linker, constructors ran in another order than in the stock build.

# With a full `-flto` a last bit differed, and `-fvirtual-function-elimination` did not build

**Status:** mended.

- **Found by:** the author of [the fix](users-lto-folds-otherwise.md) for `-flto=thin`.
- **How it showed:** `n * .1 - 1`, in a large function with one caller, was not what the stock build computes.
- **Cause:** `farside-cc` turned every `-flto` into `-flto=thin`, which inlines otherwise, and which that option forbids.
- **Fix:** the user's kind of LTO stays. With that option an object holds only bitcode, as clang crashes on a fat one; and the program cannot be tuned.
- **Test:** `a_full_lto_is_the_stock_builds` and `options_for_whole_programs…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program is linked and tuned as one module, and its loops are vectorised by then. Of the 51 C and C++ programs in `bench/jobs` and `bench/programs/corpus`, all could be tuned with `-flto`; 41 got
  the same sections as without, and ten got another for a few accesses. A file that is compiled with the flag, and linked without it, is tuned alone.
- **Attempts to break it:** by its author, whose 21 generated programs with `-flto -march=native`, a few of them in Rust and so without, agreed with their stock builds.
  A tester's notes: Lua, SQLite, zstd, libffi by autotools, a project by meson, and small programs with clones, assembly, sections, profiles and version scripts were
  tuned with `-flto`, and gave the right answers. Tuning took two to four times as long in four comparisons, and about as long for Lua.

# Files with `-flto` ran their constructors after those of later files without it

**Status:** mended.

- **Found by:** a tester of [the fix](file-without-lto-is-inlined-by-the-link.md) that keeps such files out of LTO, which had brought it to our own objects.
- **How it showed:** a file registered itself in a table that had yet to be constructed.
- **Cause:** GNU ld puts what LTO compiles in the place of the first such file, and lld puts it last.
- **First fix:** if there were constructors on both sides, and lld was not asked for, the objects' machine code was linked, in the order of the line. That is a build without LTO:
  a last bit could differ from the stock build's, and a file without the flag that stood between two with it ran its constructors there, not after both.
- **Fix:** [GNU ld links such a line](../../crates/driver/src/link/gnu.rs), with LLVM's plugin, as under the stock compiler. We had thought that its other cases used the plugin already.
  They dropped `-flto` without a word, and now get the plugin too.
- **Test:** `without_lld_being_asked_for_they_run_in_gnu_lds_order…` and `whatever_makes_gnu_ld_link…` in `tests/e2e/tests/toolchain/relinking.rs`. Both were seen to fail without the fix.
- **Cost:** `farside tune` refuses such a program, and names `-fuse-ld=lld`.
- **Attempts to break the first fix:** a tester's notes: Six mixed builds of a project of seven files, with coroutines, OpenMP and both kinds of LTO, agreed with the stock build,
  untuned, tuned and far. But to include `<iostream>` on both sides is enough to switch LTO off, and a last bit then differed.
- **Attempts to break the second:** an object that is all bitcode, as the stock compiler's `-flto` makes, still got lld's order, as only machine code was searched for constructors. Bitcode is now searched too;
  `constructors_run_in_gnu_lds_order_if_the_stock_compiler_made_the_bitcode` failed without that. Fifteen links of C++ with thin, full, plain and such objects, in archives and in a shared library, then agreed with the stock build.

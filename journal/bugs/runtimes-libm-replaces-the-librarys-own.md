# The runtime's `libm` got ahead of a library's own maths library

**Status:** mended for `libm`; open for `libgcc_s`.

- **Found by:** a tester of stock programs.
- **How it showed:** a stock program printed other numbers as a job, if one of its libraries linked a maths library before `-lm`.
- **Cause:** the runtime needed `libm`, which was so loaded before every indirect dependency. The rule: the runtime changes no other library's place in the order of symbols.
- **Fix:** it has [private copies](../../crates/runtime/src/maths.rs) of the four functions that it uses, from the `libm` crate.
- **Test:** `functions_with_the_c_librarys_names…` in `stand_ins.rs`; seen to fail without the fix.
- **Cost:** none expected.
- **What is left:** Rust's standard library needs `libgcc_s`, so a plug-in that needs a newer one fails to load, with the loader's message. Linking the unwinder statically was not tried: the program's exceptions and cancellations would then pass through two of them.
- **Attempts to break it:** none yet by anyone but its author.

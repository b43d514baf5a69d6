# Two options failed the link or the tuning

**Status:** mended.

- **Found by:** testers of users' programs.
- **How it showed:** `-fsplit-lto-unit` left a class without its table, and `-mllvm -x86-asm-syntax=intel` failed the tuning.
- **Cause:** the first splits the machine code too, once bitcode is saved. The second is not recorded in bitcode.
- **Fix:** without `-flto` the first is cancelled. The second counts as `-masm=intel`.
- **Test:** `options_for_split_units…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Only read; nothing was found.

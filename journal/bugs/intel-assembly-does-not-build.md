# `-masm=intel` with assembly outside a function did not build

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** suspected from one run. The test confirms it: clang reports an unknown mnemonic.
- **Cause:** LLVM reads such assembly as AT&T's when it writes bitcode.
- **Fix:** under that flag, `farside-cc` compiles a file again without bitcode if it fails with it.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `assembly_in_intels_syntax`; seen to fail without the fix.
- **Cost:** the loops of such a file are served by page faults.
- **Attempts to break it:** A second engineer built muparser and a small library with the flag, and both were right once tuned. Assembly
  that AT&T's syntax also accepts, and the flag in a response file, [broke it](intel-assembly-that-also-parses-as-att.md).

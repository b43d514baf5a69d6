# Assembly in Intel's syntax was tuned as AT&T's

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `push 5; pop rax` outside a function built, but tuning failed on the symbol `rax`. With `-masm=intel` in a response file, other assembly did not build.
- **Cause:** [the earlier fix](intel-assembly-does-not-build.md) dropped the bitcode only where writing it failed, and looked for the flag only on the command line.
- **Fix:** `farside-cc` reads response files, and records the flag in the object. Such an object keeps its machine code if it has assembly outside a function.
- **Test:** `assembly_that_both_syntaxes_read` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a file's loops are served by page faults.
- **Attempts to break it:** a second engineer ran both cases again, and they were right. No other variant was tried.
  A tester's notes: `.intel_syntax`, the flag in a configuration file and a response file in UTF-16 were right; `-mllvm -x86-asm-syntax=intel` builds but fails to tune,
  loudly. The fix made a piped response file lose its flags, and a source from /dev/stdin gives an empty object
  ([piped-response-file-loses-its-flags](piped-response-file-loses-its-flags.md)).

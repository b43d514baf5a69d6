# Assembly in Intel's syntax was tuned as AT&T's

**Status:** mended.

- **How it showed:** `push 5; pop rax` outside a function built, but tuning failed on the symbol `rax`. With `-masm=intel` in a response file, other assembly did not build.
- **Cause:** [the earlier fix](intel-assembly-does-not-build.md) dropped the bitcode only where writing it failed, and looked for the flag only on the command line.
- **Fix:** `farside-cc` reads response files, and records the flag in the object. Such an object keeps its machine code if it has assembly outside a function.
- **Test:** `assembly_that_both_syntaxes_read` in `tests/e2e/tests/relinking.rs`; seen to fail without the fix.
- **Cost:** such a file's loops are served by page faults.
- **Attempts to break it:** a second engineer ran both cases again, and they were right. No other variant was tried.

# `-fenable-matrix` still crashed a link with `-flto=thin`

**Status:** mended.

- **Found by:** a tester of [the first fix](matrix-types-crash-the-link.md).
- **How it showed:** a fatal error of LLVM's.
- **Cause:** with the user's LTO the object is bitcode all the same.
- **Fix:** matrices are lowered before machine code is made.
- **Test:** `a_program_with_matrices…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's script passes. Nothing new was tried.

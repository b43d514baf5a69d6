# A program with `-fenable-matrix` did not link

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a fatal error of LLVM's.
- **Cause:** the second compilation lacks the pass that lowers matrices.
- **Fix:** such a file gets only machine code.
- **Test:** `a_program_with_matrices_that_reads_a_file_beside_itself` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** its loops are not tuned.
- **Attempts to break it:** a tester's notes: Held without LTO and with `-flto`. Broken: with `-flto=thin` the link still crashes
  ([matrix-types-crash-a-thin-lto-link](matrix-types-crash-a-thin-lto-link.md)).

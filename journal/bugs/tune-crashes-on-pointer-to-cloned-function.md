# Tuning crashed lld if the address of a `target_clones` function was taken

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** lld died of `SIGSEGV` in the first half of the link.
- **Cause:** LLVM 22's ThinLTO crashes on the summary of such a module.
- **Fix:** ThinLTO sees only the file's machine code, and its bitcode is tuned on its own.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `a_pointer_to_a_function_with_clones`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer put such a file into an archive, and found that the first fix
  [moved it in the link](file-with-clones-loses-its-place.md). This fix is that engineer's.

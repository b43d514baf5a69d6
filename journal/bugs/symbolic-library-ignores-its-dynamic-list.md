# A library with `-Bsymbolic` ignored its dynamic list

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** the library missed the program's write to a listed variable.
- **Cause:** lld tells the loader to bind every symbol to the library, even if there is a list. GNU ld does not.
- **Fix:** where the trials differ in that, lld [gets an empty list in place of the option](../../crates/driver/src/link/gnu.rs). If a library with a list still differs in what can be replaced, GNU ld links it.
- **Test:** `a_symbolic_library_keeps_its_exceptions` in `tests/e2e/tests/toolchain/linkers.rs`; seen to fail without the fix.
- **Cost:** one more trial for such a link.

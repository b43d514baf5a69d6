# Tuning refused a C++ library that had an `extern "C"` inline function

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** "it would no longer export the symbol", for a library that 7f4d0a7 tuned.
- **Cause:** [the comparison of exports](tuned-library-exports-private-symbols.md) knew copies of inline functions by their
  mangled names. The rule: a copy that every user makes for itself is no export, whatever its name.
- **Fix:** weak symbols in a section group of either link's objects are left out of the comparison.
- **Test:** `a_copy_of_an_inline_function_or_variable_is_no_export` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer tuned a library with an `extern "C"` inline function, its static variable, an inline variable, an inline
  thread-local and a weak function, at `-O0` to `-O3`, with hidden inlines and with `-flto`. None was refused.

# A tuned library called its own copy of a function that the program had replaced

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the tuned library gave half the total, with status 0.
- **Cause:** ThinLTO imported an exported function, and tuning inlined it. The rule: what the first link left to the loader stays
  with the loader.
- **Fix:** each strong definition that the first file reaches by a dynamic relocation is never imported, and is weak until code is
  generated, so nothing is inferred from its body. Such a variable's first value is not trusted either. See
  `crates/pass/src/binding.rs`.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `a_library_goes_on_using_what_the_program_puts_in_place_of_its_own`; seen to fail
  without the fix.
- **Cost:** those functions are no longer inlined into loops, unless the library is built with hidden visibility or `-Bsymbolic`.
  Not measured.
- **Attempts to break it:** a second engineer had a program replace a library's constants, tables, thread-local variable, weak
  symbols, aliases and functions behind pointers, and share C++'s inline variables with it. Seven sets of flags and both scopes
  gave the same output before and after tuning.

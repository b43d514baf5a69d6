# `farside-cc` refuses a few options that clang accepts

**Status:** open.

- **How it showed:** a small program was built with 43 sets of options. `-fembed-bitcode` fails with "Can only embed the module once",
  and `-Wl,--copy-dt-needed-entries` with "unknown argument".
- **Cause:** every object already has embedded bitcode; and every link is lld's, which lacks a few of GNU ld's options.
- **Fix:** none tried. Both fail at once, with a message, and nothing is built.
- **Test:** `tests/bugs/some-compiler-options-are-refused`, an expected failure.

# `farside-cc` refused some options that clang takes

**Status:** mended in part: both build and run, but a link by GNU ld [cannot be tuned](../../tests/bugs/README.md).

- **Found by:** whoever checked the promises with other people's software.
- **How it showed:** `-fembed-bitcode` failed with "Can only embed the module once", and `-Wl,--copy-dt-needed-entries` with "unknown argument".
- **Cause:** `farside-cc` always embedded bitcode, and always linked with lld. The rule: what the stock compiler builds, ours builds.
- **Fix:** a file that embeds its own bitcode gets none of ours. If lld does not know an option, the system's linker makes the link.
- **Test:** `options_that_do_not_go_with_bitcode_or_with_lld` in `tests/e2e/tests/toolchain/relinking.rs`; the old code fails both of its builds.
- **Cost:** such a file is not tuned, and such a program cannot be. They are served by page faults.
- **Attempts to break it:** a tester's notes: three spellings of -fembed-bitcode, and GNU ld with -flto, -shared, -s and --gc-sections, built and ran. All that GNU ld
  links gets an executable stack, and fails under --fatal-warnings ([gnu-ld-link-gets-an-executable-stack](gnu-ld-link-gets-an-executable-stack.md)).

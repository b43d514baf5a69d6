# Tuning read an `.incbin` file again, and so could change what a program embeds

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** the tuned program printed other data than the built one, if the file had changed since. It could not be tuned from another folder, nor built if the file was found by `-I`.
- **Cause:** bitcode keeps the directive, not the bytes. The rule: the second link gives the program that the first link gave.
- **Fix:** a file whose assembly has `.incbin` or `.include` keeps its machine code, and `farside tune` says so. If it is only bitcode, as with `-flto`, it is compiled
  at the first link. `farside-cc` compiles a file again without bitcode if its assembly fails with it.
- **Test:** `assembly_keeps_the_files_that_it_read_when_it_was_built` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a file's loops are served by page faults. Each module is parsed once more in a second link, and clang's messages come when it has ended. Not measured.
- **Attempts to break it:** a second engineer tried eight variants, among them `.INCBIN`, inside a function, `-flto`, `-I` and a response file. All were right.

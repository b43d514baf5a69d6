# `-Wa,--defsym` and `-femulated-tls` were lost at the second link

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** assembly took the other branch of an `.ifdef`, even untuned.
- **Cause:** bitcode does not record them.
- **Fix:** such a file gets only machine code.
- **Test:** `symbols_that_only_a_script_or_assembly_uses` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix. `thread_local_variables_that_are_emulated` was added later.
- **Cost:** its loops are not tuned.
- **Attempts to break it:** a tester's notes: `-femulated-tls` gave the stock output, untuned and tuned, with and without `-flto`. `--defsym` was only read.

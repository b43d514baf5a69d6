# A panic in the pass failed the whole tuning

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** by reading. The net caught a rewrite that did not verify, but not one that panicked; and it did not cover the
  tags of allocation sites, nor what fits a module for a library. A caught function that its module had only imported was tried
  again for ever.
- **Cause:** the tools abort at a panic, and the module was verified before those last changes. The rule: `farside tune` never
  fails because of one function.
- **Fix:** each function is rewritten on a thread that stops for good if it panics (`crates/pass/src/shield.rs`), and is then left
  as it was. The last changes are inside the net too. A crash of LLVM itself, or a panic while the program is prepared or
  instrumented, still fails the tuning.
- **Test:** `only_a_function_whose_rewrite_panics_is_left_out` and `so_is_one_that_the_last_changes_spoil` in
  `crates/pass/src/rewrite/net.rs`. Tests unwind, so the built tools were tried by hand with a planted panic.
- **Cost:** a thread for each rewritten function. Not measured.
- **Attempts to break it:** a tester's notes: Only read, as no input made the unchanged tools panic in about 200 tunings.

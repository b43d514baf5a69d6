# Variables that only a linker script gathers vanished

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a registry was empty, even untuned.
- **Cause:** ThinLTO drops what no code names. The stock build keeps every definition that other files could use.
- **Fix:** the second link keeps those in a section of the program's choosing, and all of them if there is a script.
- **Test:** `symbols_that_only_a_script_or_assembly_uses` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a program with a script has no dead code removed before it is tuned.
- **Attempts to break it:** a tester's notes: A library linked with GNU ld's whole default script tuned. Broken: with any script, dead code that names an undefined symbol
  now fails the tuning ([dead-code-that-is-kept-fails-the-tuning](dead-code-that-is-kept-fails-the-tuning.md)).

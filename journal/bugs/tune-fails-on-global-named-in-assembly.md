# A program whose assembly names one of its globals could not be tuned

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** "undefined symbol" at the second link.
- **Cause:** as for [a script's tables](script-kept-table-is-dropped.md).
- **Fix:** every symbol that is a word of any assembly is kept.
- **Test:** `symbols_that_only_a_script_or_assembly_uses` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** each module is read once more.
- **Attempts to break it:** a tester's notes: Global and `used` static variables held. Broken: a name with a `$` still fails the tuning
  ([assembly-leftovers-fail-the-tuning](assembly-leftovers-fail-the-tuning.md)), and a dead function named like an instruction now does if it names an undefined symbol
  ([dead-code-that-is-kept-fails-the-tuning](dead-code-that-is-kept-fails-the-tuning.md)).

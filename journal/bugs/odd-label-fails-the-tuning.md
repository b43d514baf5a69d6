# Tuning failed on some spellings of a label in a function's assembly

**Status:** mended.

- **Found by:** a tester of [the fix](plain-copy-repeats-a-label-with-a-dollar.md) for other spellings.
- **How it showed:** "symbol is already defined", for a quoted label.
- **Cause:** the pass looked for the spellings that it knew, and copied any other assembly.
- **Fix:** every colon counts as a label, unless it is sure to be none.
- **Test:** `a_function_knows_its_caller_and_defines_its_names_once` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** assembly with a colon in a comment is not copied either.
- **Attempts to break it:** a tester's notes: Assignments, `.set`, `.comm`, `.weakref`, labels made by `.irp` or `%=`, and a colon in a comment held. Broken: `.local`
  with `.comm` still fails the tuning ([assembly-leftovers-fail-the-tuning](assembly-leftovers-fail-the-tuning.md)).

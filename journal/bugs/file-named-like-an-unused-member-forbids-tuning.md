# A file whose name ends like an unused member's forbade tuning

**Status:** mended.

- **Found by:** a tester of [the fix](thin-archives-ctors-do-not-run.md) that had caused it.
- **How it showed:** `threshold.o` made an unused `old.o` with `.ctors` count as taken.
- **Cause:** names were compared by their ends.
- **Fix:** they are compared whole.
- **Test:** `members_of_one_name_and_old_constructors…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Names that end like the member's, or hold an opening bracket, tune. An object with the very name of an unused member with
  `.ctors`, or named like `a)old.o`, still goes to GNU ld: the program is right, but cannot be tuned.

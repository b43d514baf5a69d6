# `.ctors` in a member of a thin archive did not run

**Status:** mended.

- **Found by:** a tester of [the fix](unused-ctors-member-forbids-tuning.md) that had caused it.
- **How it showed:** the constructor was skipped.
- **Cause:** such members did not count as taken.
- **Fix:** any file in GNU ld's trace does.
- **Test:** `members_of_one_name_and_old_constructors…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: the reproducer passes. Names are now matched by their ends, so a linked `threshold.o` makes an unused member `old.o` with
  `.ctors` count as taken, and tuning is refused.

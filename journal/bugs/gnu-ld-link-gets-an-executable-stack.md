# What GNU ld linked had an executable stack

**Status:** mended.

- **Found by:** a tester of [the fix](some-compiler-options-are-refused.md) that had caused it.
- **How it showed:** the stack was marked RWE, and `--fatal-warnings` failed the link.
- **Cause:** the object that carries the bundle had no `.note.GNU-stack`.
- **Fix:** it has one.
- **Test:** `what_lld_would_link_otherwise_than_gnu_ld` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: a shared library linked by GNU ld under `--fatal-warnings` had a stack without execution. It held.

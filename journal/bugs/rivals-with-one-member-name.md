# Rival members of one name made another program

**Status:** mended.

- **Found by:** a tester of [the fix](rivals-beside-a-group-or-in-one-archive.md) that asks both linkers.
- **How it showed:** the two linkers took different members, and their traces read alike.
- **Cause:** a trace has only names.
- **Fix:** GNU ld links if two such members define one symbol.
- **Test:** `members_of_one_name_and_old_constructors…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program cannot be tuned.
- **Attempts to break it:** a tester's notes: namesakes built by g++ that share only GNU-unique symbols are taken for rivals, so an ordinary program can no longer be
  tuned ([namesakes-built-by-gcc-forbid-tuning](namesakes-built-by-gcc-forbid-tuning.md)).

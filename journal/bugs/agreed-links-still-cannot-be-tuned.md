# Lines with `-u` or `--wrap` went to GNU ld for nothing

**Status:** mended.

- **Found by:** a tester of [the fix](rival-definitions-that-the-link-misses.md) that followed GNU ld's search.
- **How it showed:** five lines on which both linkers agree could not be tuned.
- **Cause:** as for [the rivals that were missed](rivals-beside-a-group-or-in-one-archive.md).
- **Fix:** the same.
- **Test:** `rivals_beside_a_group_or_in_one_archive…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** as there.
- **Attempts to break it:** a tester's notes: Every line with real archives could be tuned. Two lines that 42b093a tuned are now refused, as the linkers take different
  members (a common symbol defined in a member; an archive before a shared library that wants it); `-Map=DIR/` leaves a stray trial.map.

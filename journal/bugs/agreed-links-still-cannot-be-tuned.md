# Lines with `-u` or `--wrap` went to GNU ld for nothing

**Status:** mended.

- **Found by:** a tester of [the fix](rival-definitions-that-the-link-misses.md) that followed GNU ld's search.
- **How it showed:** five lines on which both linkers agree could not be tuned.
- **Cause:** as for [the rivals that were missed](rivals-beside-a-group-or-in-one-archive.md).
- **Fix:** the same.
- **Test:** `rivals_beside_a_group_or_in_one_archive…` in `tests/e2e/tests/relinking.rs`; seen to fail without the fix.
- **Cost:** as there.
- **Attempts to break it:** none yet by anyone but its author.

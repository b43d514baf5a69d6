# Rivals beside a group, or in one archive, still made another program

**Status:** mended, except among the members of thin archives.

- **Found by:** a tester of [the fix](rival-definitions-that-the-link-misses.md) that followed GNU ld's search.
- **How it showed:** six more lines took another member than GNU ld does.
- **Cause:** our model of its search had gaps.
- **Fix:** the model is gone. A line with archives of the user's is [tried with both linkers](../../crates/driver/src/link/gnu.rs), and their members are compared.
- **Test:** `rivals_beside_a_group_or_in_one_archive…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a link also takes the time of the stock one, and of one more by lld.
- **Attempts to break it:** a tester's notes: About 35 link lines, with private copies of real archives (OpenSSL, SQLite, libxml2 and ICU, FreeType, CPython, jemalloc,
  libstdc++), common symbols, -flto and reporting options. Two members of one name still gave another program, and .ctors in an unused member forbade tuning; both
  reproducers pass at a507aaf.

# A rounding mode that a library's library set was lost

**Status:** mended, and [since then more widely](rounding-mode-set-by-assembly-is-lost.md).

- **Found by:** a tester of [the fix](rounding-mode-set-by-a-shared-library-is-lost.md) for direct ones.
- **How it showed:** an interval had no width.
- **Cause:** only the link line's libraries were searched.
- **Fix:** all that the loader brings in are.
- **Test:** `arithmetic_in_another_file_follows_the_rounding_mode` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Only read the change and reran the reproducer, which passes.

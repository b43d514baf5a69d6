# A table that is computed from constants can differ in a last bit

**Status:** mended for untuned programs, which keep their machine code if they have such a loop, and so get no hints. Open for tuned ones.

- **Found by:** a tester of [the fix](settled-multiply-add-differs-from-stock.md) for computed tables.
- **How it showed:** under `-fno-vectorize` or `-O1 -funroll-loops`, `-1 + i * .1` gave another last bit than the stock build. So does a table of which the stock compiler computes only the last few entries, at plain `-O2`; of 300 generated tables, about 4% differed. So can a table in a coroutine, or in a function with over eight blocks of such arithmetic.
- **Cause:** the [trial compilation](settled-multiply-add-differs-from-stock.md) knows only plain `-O2` and `-O3`. Keeping such a file's machine code would be exact, but none of its loops could then be tuned. That is left to try.
- **Test:** `tests/bugs/tables-differ-under-other-flags`, expected to fail; and `an_untuned_program_keeps_its_tables_under_any_flags` in `tests/e2e/tests/relinking.rs`, seen to fail without the fix.

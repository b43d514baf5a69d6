# A table that is computed from constants can differ in a last bit

**Status:** open.

- **Found by:** a tester of [the fix](settled-multiply-add-differs-from-stock.md) for computed tables.
- **How it showed:** under `-fno-vectorize` or `-O1 -funroll-loops`, `-1 + i * .1` gave another last bit than the stock build, even untuned. So can a table in a coroutine, or in a function that has two.
- **Cause:** the [trial compilation](settled-multiply-add-differs-from-stock.md) knows only plain `-O2` and `-O3`. Keeping such a file's machine code would be exact, but none of its loops could then be tuned. That is left to try.
- **Test:** `tests/bugs/tables-differ-under-other-flags`, expected to fail.

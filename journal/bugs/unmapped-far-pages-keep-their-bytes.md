# An unmapped far page still passes for mapped

**Status:** open.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** after `munmap` of one page, `msync`, `mincore` and `write` succeed on it, and an access does not fault.
- **Cause:** the kernel is not told: the far range is one mapping, and a small mapping's pages go back to an arena that `malloc` uses too.
- **Fix:** none yet. Protecting the hole would make accesses fault, but only in large mappings, and `msync` and `mincore` would need rules in the gate.
- **Test:** [an expected failure](../../tests/bugs/unmapped-far-pages-keep-their-bytes/run).
- **Cost:** none.

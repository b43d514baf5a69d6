# A forked child read what its parent wrote after the fork

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a table that was untouched at the fork had the parent's later values in the child, after an `mlock` or beside
  a guard page.
- **Cause:** a write-back was taken not to matter to children that had the line mapped, but pages could appear in a mapped line
  later. The rule: a child has only the pages that were there at its fork.
- **Fix:** before any change to a line on the lenders, a line that a child still sees gets a version ([the
  design](../runtime-fork.md)). If the child has inherited the line whole, that version is zeros, which is what a missing page of
  such a line holds.
- **Test:** `child_sees_no_later_write_to_untouched_pages` in `tests/programs/torture/snapshots.c`; seen to fail without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer had Perl, PHP, Ruby and Redis (`BGSAVE`) overwrite their heaps beside a child, and C
  programs do so beside a stopped child, one that moved the break or read by `O_DIRECT`, a chain of 40 generations, and after a
  failed `exec`. No child saw a wrong byte.

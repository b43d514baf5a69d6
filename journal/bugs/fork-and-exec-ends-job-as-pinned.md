# A job that only forked was ended as if a device held its memory

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a threaded job that ran commands by `fork` and `exec` stood still for 10 s, and ended with status 78.
- **Cause:** Linux moves a piece of a huge page only if that page's *first* piece belongs to one process alone. If the parent
  writes to the first piece while the child lives, it gets a copy, and the other pieces never move again. The rule: a failed move
  does not prove that a device holds the page.
- **Fix:** whenever a move fails, for whatever reason, the kernel is made to copy what stands in the way: by write faults, then by
  splitting the huge page (`MADV_COLD`), then by copying the line into a new one (`MADV_COLLAPSE`). Then the move is tried again.
  We do not copy the bytes ourselves, since only the kernel knows whether a device is still writing to them, and it refuses all
  three in that case.
- **Test:** `remains_of_huge_pages_after_a_fork` in `tests/programs/torture/forks.c`; seen to fail without the fix.
- **Cost:** each attempt to evict a line that really is pinned makes a few more system calls; not measured.
- **Attempts to break it:** A second engineer wrote to scattered pages of a block and grew and shrank it by `realloc` beside a
  living child, twelve times over, also under three other allocators; and forked 1,200 brief children. Found nothing.

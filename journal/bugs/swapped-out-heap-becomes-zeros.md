# Heap that the kernel had swapped out was taken for untouched, and read as zeros

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a table was swapped out while the job still fitted its budget. After the job had outgrown it, every row was
  zero.
- **Cause:** the cache asked `mincore` whether a page had ever been written. The rule: *not resident* does not mean *missing*.
- **Fix:** every question about a line's pages goes to `/proc/self/pagemap`, which tells swapped from missing: at the end of
  pass-through, before a copy, when gaps are filled, and when shared pages are made movable. The list of pages for a core dump and
  for a forked child includes swapped ones. By our reading of the kernel a swapped page keeps its write protection when it is
  moved, so the frame of a clean line is now unprotected; no test showed that on Linux 7.3. The other two uses of `mincore`, in
  look-ahead and in the sampler, only skip a page that is not resident.
- **Test:** `a_swapped_page_is_not_missing` in `crates/cache/src/sys/memory.rs` holds the decision. `swap_changes_no_result` in
  `tests/e2e/tests/memory/references.rs` (soak; it needs swap) moves, protects, syncs and forks swapped pages. Its four cases were run
  with swap on zram: the first fails without the fix, and the others pass either way.
- **Cost:** one more `ioctl` when a clean line leaves; not measured.
- **Attempts to break it:** a second engineer swapped a sparsely written mapping to zram eight times in one job, before and after it
  outgrew its budget, clean and dirty, followed by writes, a fork, `MADV_DONTNEED` and `mremap`; found nothing.

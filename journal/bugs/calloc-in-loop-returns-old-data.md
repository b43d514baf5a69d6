# In a tuned loop, a block fresh from `calloc` read as a table that another thread had freed

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the zeroed table summed to what the old one had.
- **Cause:** the nest guarded only the new block's first byte, and the claim on the freed table lay further up. The rule is that
  of [the locked block](stores-outlive-free-of-locked-block.md).
- **Fix:** the same: every claim that overlaps the new block's object is ended. A plain `malloc` needs no guard, as its bytes have
  no value until they are stored to, and that store is checked by its address. Treating each allocation as an acquire was not
  chosen: it would empty the gathers of partly mapped objects at every `malloc`.
- **Test:** `a_zeroed_block_does_not_read_as_one_that_another_thread_has_freed` in `tests/e2e/tests/tuning/rewrites.rs`; its program was
  seen to go wrong without the fix. The differential fuzzer generates such loops.
- **Cost:** as for the locked block.
- **Attempts to break it:** a second engineer tried `free` and `calloc` of a table with locked pages in one thread's loop, and
  found nothing. A third had another thread give the table up by `free`, `realloc` and `munmap`, and took the new one from `calloc`,
  a wrapper of it and `mmap`, in loops that read and that update. All 24 cases were right; the six that were run on 7f4d0a7 were wrong.

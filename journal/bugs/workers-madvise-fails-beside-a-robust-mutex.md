# A worker could not discard a page beside a locked robust mutex

**Status:** mended for those two calls. A page that was unmapped there [did not fault](unmapped-page-beside-a-robust-mutex-reads-as-zeros.md). By reading, other calls on such a line still fail.

- **Found by:** a test of workers from outside.
- **How it showed:** `MADV_DONTNEED` and `munmap` failed with `ENOMEM`, and the old bytes stayed.
- **Cause:** each such call first gave its adopted line back to the kernel, which a line with a wired page cannot be.
- **Fix:** the cache then zeroes those pages where they are.
- **Test:** `pools.rs`, `a_worker_can_discard_a_page_beside_a_locked_robust_mutex`.
- **Cost:** none.

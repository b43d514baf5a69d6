# In a worker, a page that was unmapped beside a locked robust mutex read as zeros

**Status:** mended.

- **Found by:** reading [the fix before it](workers-madvise-fails-beside-a-robust-mutex.md).
- **How it showed:** a use after `munmap` read zeros, and did not fault.
- **Cause:** that line cannot be given back to the kernel while the mutex is locked, so the cache only zeroed the page.
- **Fix:** the cache fences it off as it does any hole, and the worker remembers it. The kernel unmaps it once the line is given back. Until then `madvise` and `mprotect` fail there, and a fixed `mmap` of writable zeros fills it.
- **Test:** `a_page_that_a_worker_unmaps_beside_a_locked_robust_mutex_faults`; seen to fail without the fix.
- **Cost:** a look into an empty set for each of a worker's calls on inherited memory.

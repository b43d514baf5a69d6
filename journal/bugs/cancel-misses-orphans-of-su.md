# `cancel` missed the orphans of `su`

**Status:** mended in part.

- **Found by:** reading. The limits admitted it.
- **How it showed:** an orphan whose limits had been reset ran on after `cancel` had succeeded.
- **Cause:** orphans are known by a mark in one of their limits.
- **Fix:** the gatekeeper puts a lifted mark back while the next program loads its C library, which waits for that. Remembering descendants at each of the agent's looks was rejected: `su -c 'job &'` is over between two.
- **Test:** `cancelling_reaches_an_orphan_whose_limits_were_reset` in `endings.rs`.
- **Cost:** one system call for each stopped `mmap` of a local process. Another user's process is marked only with `CAP_SYS_RESOURCE`. The machine of these tests lacks that, so the real `su` was tried only without it, and its orphan is still missed (`tests/bugs/cancel-misses-orphans-of-su`). The gatekeeper could name such processes to the agent instead; that was not tried.

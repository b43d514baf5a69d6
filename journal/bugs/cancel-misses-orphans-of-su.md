# `cancel` missed the orphans of `su`

**Status:** mended.

- **Found by:** reading. The limits admitted it.
- **How it showed:** an orphan whose limits had been reset ran on after `cancel` had succeeded.
- **Cause:** orphans are known by a mark in one of their limits.
- **Fix:** the gatekeeper puts a lifted mark back while the next program loads its C library, which waits for that.
  For another user's process that took `CAP_SYS_RESOURCE`, so the first fix failed in Docker. The kernel also allows it to a caller with that user's real ids, so a child of the gatekeeper's now takes those for the one call.
- **Test:** `cancelling_reaches_an_orphan_whose_limits_were_reset` and `cancelling_reaches_an_orphan_that_has_become_another_user_as_by_su` in `endings.rs`. The second was seen to fail with only the first fix.
- **Cost:** one system call for each stopped `mmap` of a local process. Without that capability, also a read of `/proc` if the process is another user's, and a `fork` for each lifted mark.
- **Not chosen:** remembering descendants at each of the agent's looks: `su -c 'job &'` is over between two. Naming such processes to the agent: their forked children would be missed. Changing the ids of a thread: the user could then kill the gatekeeper.

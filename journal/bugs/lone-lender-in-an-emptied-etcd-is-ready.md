# A lone lender in an emptied etcd was ready

**Status:** mended.

- **Found by:** reading. [The first fix](lender-is-ready-before-etcd-has-caught-up.md) had left it.
- **How it showed:** a lender restarted while etcd was emptied. The only other was paused, and had a job's last copies. The new one passed `/ready` after 4 s, so a rolling update would go on to the other.
- **Cause:** it saw what a new cluster's first lender sees, and that one was to become ready. The same happened without any fault of etcd's, once the paused lender's lease had lapsed.
- **Fix:** a lender is ready only if lenders on two hosts answer. With fewer, no data has two copies in reach, and no job can start.
- **Test:** `however_long_they_stay_away…` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** whoever starts a new cluster in order must not wait for the first lender's `/ready`. A DaemonSet starts all at once, and no release had `/ready`.
- **Not chosen:** taking a listed job as the sign of an old cluster. That fails if the job is suspended or cut off too, as in the test.
- **What cannot be seen:** a slab whose last copy *and* standby are on absent lenders, while yet another host answers. The absent ones may be dead for good, so they cannot be awaited. A stopping lender still stays for a last copy.

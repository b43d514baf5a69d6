# A drain dropped a patch whose sources were only away

**Status:** mended.

- **Found by:** a tester, by reading. It was shown on the caretaker alone, not on a cluster.
- **How it showed:** a lender is paused, writes go on beside the repair, the job is suspended, and the repair's source dies. If the [patch's](../store-patches.md) lender is then drained, it drops the patch.
  The paused lender returns with a stale copy, and the slab is lost to one crash.
- **Cause:** a patch with no source in sight was taken for the remains of a released slab, if every listed lender had answered. But a lender that is paused for long falls off the list.
- **Fix:** an incomplete copy that has any of the job's writes is dropped only once two others replace it. A first fix counted the lenders that had vanished, and missed one that was draining too or had gone earlier.
- **Test:** `a_drain_keeps_a_patch…` in the lender's caretaker, which fails without the fix.
- **Cost:** such remains of a released slab hold up a drain until their job wakes, unless [another lender remembers the release](released-patch-holds-up-a-drain.md).

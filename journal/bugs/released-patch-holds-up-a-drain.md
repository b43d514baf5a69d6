# The patch of a released slab held up a drain

**Status:** mended. [Patches are gone](rejected-lenders-copy-is-useless-after-a-broken-repair.md), and a caretaker now drops any half-made copy. The rest of this page is the first fix.

- **Found by:** seed 12 of the simulator's story of a suspended job, once [fewer pings](../store-overload.md) had changed its course.
- **How it showed:** a drain did not end while the job slept.
- **Cause:** the job had released a slab, and was suspended before the patch's lender heard of it. [A patch is kept](drain-drops-a-patch.md) although no source is in sight, as the sources may only be away.
- **Fix:** each lender remembers the last 64 slabs that a job has released there, and shows them to caretakers. An id is never used again, so that is proof.
- **Test:** that seed, seen to fail without the fix; and `a_drain_drops_a_patch_once…` in the lender's caretaker.
- **Cost:** up to 64 ids in each stock.

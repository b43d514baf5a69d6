# A suspended job's stale copy was never refreshed

**Status:** mended.

- **Found by:** a tester, by reading.
- **How it showed:** a job is suspended during a repair, the [patch's](../store-patches.md) lender dies, and the lost lender returns. If no other has room, the slab has one good copy until the job wakes.
- **Cause:** caretakers cloned only to lenders that had no copy. They could not drop the older one, since only the job knows whether that has missed a write.
- **Fix:** the older copy is frozen and overwritten from the newer. It gains only later bytes, so it stays complete in its own epoch, and enters the later one at the end. A fence by the job ends that at once.
- **Test:** the simulator's `caretakers_refresh_a_stale_copy…`, which failed without the fix; `lenders_refresh_a_stale_copy…` on real sockets; `a_refresh_waits_for_old_writes…` in the ledger.
- **Cost:** none. A job that was suspended between two fences no longer needs a third lender either.

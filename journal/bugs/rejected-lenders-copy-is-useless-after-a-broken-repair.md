# A rejected lender had all the synced data, and the job ended all the same

**Status:** mended.

- **Found by:** reading, as what [an earlier fix](paused-lenders-copy-is-spoilt.md) had left. A test from outside reproduced it at 1a2f8d8f; e301a37 was right.
- **How it showed:** a firewall rejects a lender's callers for 0.7 s while the job writes. The repair's source and target restart. The lender is healthy and holds 120 MiB, but the job ends with 69.
- **Cause:** a refused connection counted as a death, and writes then went on without that lender, to the source and a [patch](../store-patches.md).
  The same mistake was made with a stranger at a lost lender's address: a repair could go to it, after which the real copy was freed, although the way to the stranger might not last.
- **Fix:** patches and stale copies are deleted; 1a2f8d8f is the last release with them. A write to a slab that has lost a copy waits for its repair, whatever became of the lender.
  So an incomplete copy is never needed, and may be dropped at any time. A lender that was never listed takes no copy.
- **Rejected:** patching only on proof of death. A wrong route feigns a successor, a lease lapses for a lender that is only cut off, and waiting for both takes longer than most repairs.
- **Sought elsewhere:** the store's other uses of `seems_dead` only shorten a wait, choose a message, or forget that a lender was slow.
- **Test:** `so_does_one_that_has_seemed_dead`, `a_stranger_at_a_lost_lenders_address…` and `writes_complete_to_slabs_that_lost_a_copy…` in the store's fault tests. The simulator's `a_lender_that_only_seemed_dead…` kills both ends again.
- **Cost:** writes no longer go on during the repair of a killed lender. By [the earlier measurements](../store-patches.md), not repeated, the longest stall with slabs of 1 GiB at 25 Gbit/s goes from 19 ms back to 0.9 s, and a core job at 16 GiB loses nothing.

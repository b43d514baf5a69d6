# A paused lender's copy was spoilt, and two deaths then lost the slab

**Status:** mended. What this page leaves over was [mended later](rejected-lenders-copy-is-useless-after-a-broken-repair.md).

- **Found by:** a tester, by reading. It came with a655c779, and was never released.
- **How it showed:** a lender pauses, a write goes on beside the repair, and the lender returns. If the repair's source and target then both die, the slab is lost, with its synced data. 1229e506 survived that.
- **Cause:** [patches](../store-patches.md) let writes go on without any lender that was suspected.
- **Fix:** they go on only without one that seems dead. [The options](../store-patches.md#only-for-the-dead) say why that is the line.
- **Test:** `a_paused_lender_that_returns…` in the store's fault tests, and the simulator's `a_lender_that_was_only_silent…`. Both failed without the fix.
- **Cost:** after a pause, a partition or a loss of power, a write waits for its slab's repair again: 0.9 s for slabs of 1 GiB at 25 Gbit/s, as measured at 1229e506.
- **What is left:** a firewall that rejects looks like a death. If the source and the target both die within that repair, the slabs that were written during it are lost, and reads of them fail. That takes three faults at once.

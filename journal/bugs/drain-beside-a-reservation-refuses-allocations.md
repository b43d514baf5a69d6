# During a drain, another job's reservation was counted twice

**Status:** mended.

- **How it showed:** one of four lenders was drained beside a job that had used its `--reserve`. Another job got 152 of the 184 MiB that it gets without the drain.
- **Cause:** a lender reports the unfilled part of what it holds for a reservation. As copies move off it, that grows again, although the same bytes now count in the heaps. The bound of [loss-beside-a-reservation-overcommits](loss-beside-a-reservation-overcommits.md) took off both.
- **Fix:** in both bounds on all heaps, a lender that takes no copies counts as holding what the others do, as an absent one did already.
- **Test:** `a_drain_beside_a_used_reservation…`, in the store's simulator. Without the fix its first case gets 85 units for 103.
- **Cost:** none.
- **Found by:** an attempt to break the fixes of placement.
- **Attempts to break it:** a tester's notes: 18 random clusters (4 to 7 lenders, equal and unequal, some joined after the reservation, which was 4 to 100 MiB used). A
  greedy job got as much with a drain as without, to within one block of 4 MiB. The reservation's owner then got its rest, and syncs and repair held after the drained
  lender or another was killed, also after `--cancel`.

# Beside a used reservation, no slabs moved to make room

**Status:** mended.

- **How it showed:** in the simulator, a job on five lenders was refused the last 2 of 139 units in about a quarter of the seeds, beside another job that had used half of its `--reserve`.
- **Cause:** slabs move only if some layout could hold all heaps. That bound counted the other job's heap, but not the room for its repair, which lies within its reservation. So it gave 180 units
  for 190, and the last ten fitted only by luck. [Lasting pairs](../store-one-placer.md) are lucky less often than the wide spread was.
- **Fix:** a lender's books say how much of others' reservations is promised for their own repair. That counts in the decision to move slabs. The bounds on what may be granted are as they were.
- **Test:** `slabs_make_way_for_the_last_allocation…`, in the store's simulator.
- **Wrong guesses:** twice the rounds, moves of promises with a small gain or none, and pairs that last a quarter as long. Each left 31 or 32 failures in 600.
- **Left:** the six cases of `a_drain_beside_a_used_reservation…`, in turn, still differ in 8 of 600 other seeds. It was 31 before the fix, and 7 of 484 before the new placer. All eight are the two cases
  whose reservation is over 90% used. Of those that were read, the worst is seed 97 on four lenders with 76 units used: 89 units with the drain and 101 without, where 103 fit. The cause is not known.

# Evening out took other jobs' standbys

**Status:** mended.

- **Found by:** [the simulator](../store-one-placer.md#attempts-to-break-it).
- **How it showed:** after a lost lender was replaced in a nearly full cluster, up to 81% of all heaps lost their sure standby again.
- **Cause:** the copies that moved to the newcomer could take room that was promised against other losses.
- **Fix:** they take only room that is not promised, which the lender checks. The job first gives back those of its own promises that are in the way.
- **Test:** every replacement in the simulator's sized clusters now demands, at each step, that the newcomer has not promised more than it has. Without the fix, seeds 2, 33 and 131 of the tight runs fail that.
- **Cost:** none was seen. Of seeds 0-590, the old moves overpromised the newcomer in 11, and the new ones in none. Six still fail otherwise: 234 and 515 by a refusal, and 448, 479, 507 and 575 as the room does not return.
- **Tried for those, in vain:** eight rounds of evening out instead of two changed nothing. Sixteen passes over a request's slabs, the first twelve by weight alone, made other seeds fail, and as many.

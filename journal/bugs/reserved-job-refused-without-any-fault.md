# A job was refused half of its reservation

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** with two lenders on one host and a greedy neighbour, the second of two arrays got `ENOMEM`.
- **Cause:** placement did not know the shares, and promises never moved. Also, a hold shrank by the job's promises, so others could take the room that a promise left. The rule: a reservation is honoured.
- **Fix:** [making room](../store-making-room.md) plans with the job's own holds, and moves promises too. A lender keeps all of a hold that copies have not filled.
- **Test:** `a_reservation_is_honoured…` in the store's simulator; seen to fail without the fix.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** A second engineer ran two reservations beside a job that had taken all else, in five runs, with a lender gone. Both got their blocks of 150 MiB. Shared hosts
  were not tried.

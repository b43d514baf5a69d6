# A third lender took reserved memory away

**Status:** mended.

- **How it showed:** a job had reserved 300 MiB on two lenders. One of 128 MiB joined, and the job was refused at 200.
- **Cause:** from three lenders on, every slab needed standbys, for which the reservation held no room.
- **Fix:** a job for which just two lenders hold memory may do without standbys for what is held for it, when nothing else helps. It takes no other job's room for repair.
  The lenders say which do, since version 14 of the protocol. At first the job counted the lenders at its start, which was wrong after an `exec`.
- **Test:** `a_third_lender_takes_nothing_from_a_reservation…` and `nor_does_one_that_joined_before…`, in the store's simulator; seen to fail without the fix.
- **Cost:** what the third lender is too small for has no room for repair, as before it joined. `farside status` shows that.
- **Found by:** a tester of the operator's tools.
- **Attempts to break it:** a tester's notes: Two jobs with reservations on two lenders; one small, two small or one large lender joined, and then crashed. Both got all
  that they had reserved.
  A tester's notes: A job reserved 300 MiB on two lenders; two small ones joined, each before an `exec`, and it got all of it each time. It held.

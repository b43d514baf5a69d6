# Shrinking one of three lenders gave away the room for repair

**Status:** mended.

- **How it showed:** `farside resize` to less than the heap succeeded at once, and the first crash ended the job. So too where all lenders but two shrank together.
- **Cause:** a shrinking lender did not count as a third lender, so the job thought standbys impossible and gave them back. The rule: a lender that only shrinks keeps what the cluster could not repair without it.
- **Fix:** it counts, until the job has found that the heap fits the new sizes.
- **Test:** `lenders_that_shrink_keep_the_room_for_repair`, in the store's simulator; seen to fail without the fix. The soak runs that story too.
- **Cost:** such a lender keeps its memory and raises its alert, as one of four always did.
- **Found by:** two testers, of the store and of the operator's tools.
- **Attempts to break it:** a tester's notes: 27 random resizes (that fit, too small, all at once), drains and stops of three or four lenders under churning jobs, most
  followed by a crash. No job failed and every slab kept its room, except after one of three lenders was stopped; resizes that fit still end at once.

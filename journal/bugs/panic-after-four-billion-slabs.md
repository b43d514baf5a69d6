# A job would have ended at its 2^32nd slab

**Status:** mended.

- **Found by:** a reader of the store's code.
- **How it showed:** it has not. A loop that allocates and frees large blocks would get there in some days.
- **Cause:** a slab's id is a handle and a serial number, whose overflow was a panic.
- **Fix:** the number wraps. The handle alone tells living slabs apart; the number only has to outlast requests in flight.
- **Test:** `a_job_may_reserve_slabs_for_ever` in the store's coordinator; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Only read, as a real run cannot reach that many slabs in the time. No fault was found.

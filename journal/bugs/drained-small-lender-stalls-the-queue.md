# A small drained lender stalled the queue

**Status:** mended before any release had it.

- **Found by:** a tester of that fix.
- **How it showed:** in an empty cluster whose third lender had shrunk and was drained, a large reservation neither started nor let others pass.
- **Cause:** [a fix](blip-admits-a-reservation-without-room-for-repair.md) counted draining lenders for a job's turn, but not for whether it stands aside.
- **Fix:** both count them.
- **Test:** `a_reservation_that_is_too_large_for_a_drained…` in `tests/e2e/tests/supervision/scheduling.rs`; its finder's script failed without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes. The large job stood aside, a small one passed it, and it started once the lender was resized;
  beside an ordinary drain the queue kept its order, as before. It held.

# A blip let a drain leave no room for repair

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** a drain that had been refused was accepted while a small lender was paused. After the stop, one crash ended the job.
- **Cause:** [the same rule](blip-admits-a-reservation-without-room-for-repair.md): without the silent one, two lenders remained, and those need no room for repair.
- **Fix:** the heaps must fit both with the silent lenders and without them.
- **Test:** `a_drain_is_not_accepted_because_the_smallest_lender_is_away` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes, and ordinary drains on 3, 4, 5 and 40 lenders were accepted as before. It held.

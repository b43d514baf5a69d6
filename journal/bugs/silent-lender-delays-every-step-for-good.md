# One silent lender delayed every later step

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** steps waited 0.9 s for their first far block, and after 160 of them the agent had 170 threads.
- **Cause:** each ended heap had a thread for each lender, and no step started while any was waiting.
- **Fix:** each lender has one queue and one thread. Nobody waits for a lender that is behind, and a new step is not told of one that is unlisted, silent and not needed.
- **Test:** `a_silent_lender_is_called_once…` in `shared_reservations.rs`.
- **Cost:** none.

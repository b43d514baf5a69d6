# A sync succeeded although no lender had the heap

**Status:** mended.

- **Found by:** a test from outside, at 0e2a4fd6.
- **How it showed:** a suspended job's two lenders were drained and put back, and the job was forgotten. It woke, and its sync returned 0.
- **Cause:** any answer without news passed for proof of a lender's copies. But closing an account drops its news, and one without slabs may be opened again.
- **Fix:** each account has a number, which comes with every answer. A job that sees another number takes all that it had there for missing.
- **Test:** the simulator's `a_sync_fails_if_the_lenders_have_dropped_their_copies…`; seen to fail without the fix.
- **Cost:** a few bytes in each answer.
- **Not chosen:** barring every job whose account had news. An emptied lender closes a suspended job's account after the grace, and caretakers would then take that living job for forfeited.

# A job crashed if a draining lender appeared while it was making room

**Status:** mended.

- **Found by:** the store's simulator, at seed 83669.
- **How it showed:** the store's thread panicked, with an index out of bounds. A lender had joined, become a standby, and been drained, all within one survey of the lenders' books.
- **Cause:** a survey counted as complete without the books of a draining lender, and the plan then named that standby by a placeholder. The rule: a plan needs the books of every lender that is up.
- **Fix:** such a survey is made again.
- **Test:** `a_lender_that_joins_and_drains_during_a_survey…` in the store's simulator; seen to fail without the fix.
- **Cost:** a round trip, in that case.
- **Attempts to break it:** a tester's notes: Drains were ordered and taken back without pause while a job filled the cluster again and again, and no job crashed. That
  does not show that the race was met.
  A tester's notes: Read, and reserving jobs ran right while a lender drained. The race itself was not provoked on a real cluster.

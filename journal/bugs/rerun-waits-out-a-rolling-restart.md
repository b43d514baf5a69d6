# A dead job's rerun waited for the end of a rolling restart

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it started after 98 s, against 17.
- **Cause:** each lender that got the order set the wait back by a term.
- **Fix:** the term runs from the no that leaves the job no quorum.
- **Test:** the simulator, with the plant `each-told-lender-restarts-the-term`.
- **Cost:** none.

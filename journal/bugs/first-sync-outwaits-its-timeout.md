# A first sync took 20 s to fail, whatever its timeout

**Status:** mended.

- **Found by:** a tester of first syncs.
- **How it showed:** two of three lenders had never answered a job with an `--unreachable-timeout` of 3 s. Its first allocation or sync was refused after 20 s.
- **Cause:** it waited [for a third lender to be unlisted](absent-third-lender-refuses-early.md), which helps only if two others answer.
- **Fix:** without two that answer, only the timeout counts.
- **Test:** `a_job_that_only_ever_reached_one_lender…` in the store's simulator, on its own clock; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: With two of three lenders paused from the start and a timeout of 3 s, the first sync failed after 3.6 s and an allocation
  after 6 s; both succeeded once a lender was back. It held.

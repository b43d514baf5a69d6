# A job that went on allocating never took its standbys back

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** after one peak that needed a lost lender's share, a job had no room set aside in a nearly empty cluster.
- **Cause:** every allocation renewed the waiver of standbys.
- **Fix:** one that is granted at once, and that the cluster could repair, does not.
- **Test:** `a_job_that_once_needed_a_lost_lenders_share…` in the store's simulator; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes, and in the nine random runs no allocation was refused and every job regained its standbys. It
  held.

# A lender that only etcd could hear held up the queue for good

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** a small reservation waited behind a large one on an empty cluster.
- **Cause:** whether a job is too large was judged by the lenders with leases, and its turn by those that answer.
- **Fix:** a member that has not answered is left out of both, until it answers.
- **Test:** `a_reservation_that_needs_a_lender_which_only_etcd_hears…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: With one lender unreachable from the jobs only, a small reservation passed a large one after 20 s, and the large one started
  once the lender was back. It held.

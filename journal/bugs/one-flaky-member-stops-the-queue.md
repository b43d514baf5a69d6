# One lender that kept losing its connection to etcd stopped every reservation

**Status:** mended.

- **Found by:** a tester of [the fix](newcomer-jumps-the-queue-as-etcd-returns.md) that had caused it.
- **How it showed:** jobs waited on an empty cluster.
- **Cause:** each new registration renewed the mark, and nothing bounded the wait for it.
- **Fix:** a job heeds the mark for at most 6 s on end.
- **Test:** `a_lender_that_keeps_losing_its_connection…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** beside such a lender a reservation starts up to 6 s later.
- **Attempts to break it:** a tester's notes: The finder's script passes, and reservations were granted within about four seconds beside a paused or a dead lender.

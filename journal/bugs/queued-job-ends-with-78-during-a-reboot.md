# A job in the queue ended with 78 while a rack rebooted

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a rack was stopped in good order, and stayed away for longer than a waiting job's `--unreachable-timeout`. The job said that even the empty cluster had no room, and ended with 78, which tells a scheduler not to retry. Submitted anew, it got 75.
- **Cause:** only the check of a new job looked at the lenders that had lately left.
- **Fix:** both checks end in one function. The job ends with 75, as the manual said. It was not made to wait longer, since the manual promises an end at its timeout.
- **Test:** `a_queued_job_that_fits_only_with_stopped_lenders_may_be_retried`.
- **Cost:** one more read of etcd, by a job that is about to end.

# A job that started as etcd returned was refused memory

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** in the second after an outage of 15 s, jobs got 75, or began with a few of 24 lenders and failed in `malloc`.
- **Cause:** a job without a reservation took whatever was listed.
- **Fix:** while known lenders lack their leases, and either none has one or the mark of a recent outage stands, a job waits for up to 6 s.
- **Test:** `a_job_that_starts_as_etcd_returns…`.
- **Cost:** none while all lenders are listed. Beside a dead one, a read more, and up to 6 s just after anybody has registered again.

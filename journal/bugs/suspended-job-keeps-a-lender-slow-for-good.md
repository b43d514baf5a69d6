# A suspended job's finding kept a sound lender out of use for good

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** one of eight lenders was slow for some seconds, and a job found it so. The link was mended, and the job was suspended. 335 s later a new job still put nothing on that lender, and `farside status` told the operator to check or drain it.
- **Cause:** only the finder could take a finding back, and the lender counted it for as long as the account existed. By reading, the word that takes it back could also be lost with its session, and was not sent again.
- **Fix:** a finding counts only while its job is heard, and only in the session that brought it. The job repeats it in the next.
- **Tests:** `a_finding_of_slowness_counts_only_while_its_job_is_heard…`; on real processes, `tests/bugs/suspended-job-keeps-a-lender-slow-for-good`.
- **Cost:** if the only finder of a lender that is still slow is suspended, other jobs use that lender until they find it slow themselves. So they did when the finder ended.

A timer at the lender was the other option. A job tells only of changes, so it would have had to renew its findings too.

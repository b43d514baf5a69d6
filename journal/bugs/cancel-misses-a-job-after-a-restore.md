# Just after a restore of etcd, `farside cancel` did not know a running job

**Status:** mended.

- **Found by:** a test from outside, as a lead.
- **How it showed:** it said "no job is called" of a job that had started after the backup, and had yet to write its entry again.
- **Cause:** it believed the first list that it read.
- **Fix:** if the name is missing, it reads again for up to 15 s, while etcd has only just returned or a lender knows a job that is not listed.
- **Test:** `a_cancellation_waits_for_a_job_that_a_restored_etcd_has_yet_to_hear_of`.
- **Cost:** a mistyped name costs one question to each lender, which takes 3 s if one is silent.

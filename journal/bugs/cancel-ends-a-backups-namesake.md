# Just after a restore of etcd, `farside cancel NAME` succeeded on the backup's namesake

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the backup was taken while last night's `nightly` ran. Within a second of the restore, `farside cancel nightly` said that it had left the cluster, and tonight's ran on.
- **Cause:** the [wait for missing entries](cancel-misses-a-job-after-a-restore.md) ended at any entry of that name. The lenders then wrote the old job's notice of exit again, which passed for success.
- **Fix:** a name ends that wait only if the job's agent is found at its port. That alone gave "several jobs are called nightly" in the test, as the new entry came before the old one's notice.
  So while several match and one's agent is not found, it lists again for up to 15 s. It never chooses among them by that sign: a firewall can hide a live agent.
- **Not chosen:** to ask every lender before each cancellation by name. One silent lender would cost each 3 s.
- **Test:** `a_cancellation_passes_over_a_namesake_that_only_the_backup_has`.
- **Cost:** one call to the job's agent, which takes 3 s if that is suspended or its packets are dropped. If it is not found, one question to each lender.

## After a rolling restart

A second test from outside found that the fix was not whole. If the lenders had been restarted since the backup, the command still ended only the namesake, in 7 of 8 tries. And `farside budget` said that the running job had ended.

- **Cause:** the wait asked the lenders of the backup's roster, and took their failures for "no job is missing". `budget` did not wait at all.
- **Fix:** a successor at a listed address shows that the lists are old, and so may a roster of which none answers. Both commands now find their job by one function.
- **Tests:** `a_cancellation_passes_over_a_backups_namesake_although…` and `a_new_budget_passes_over_a_namesake…`.
- **Cost:** while no lender answers, a name that no living job has takes 15 s to be refused. `budget` has the costs above.
- **What is left:** a roster of which some lenders have moved to other addresses, and the rest know nothing of the job.

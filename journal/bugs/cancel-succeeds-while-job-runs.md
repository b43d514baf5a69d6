# `farside cancel` reported success for a job that still ran

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** it exited with 0 once the job's agent had been cut off from etcd for ten seconds.
- **Cause:** it took the end of the lease for the end of the job, [as quotas did](quota-exceeded-beside-suspended-job.md).
- **Fix:** it succeeds only on the notice of the job's exit, and otherwise fails and says where to look. After an `exec` the new entry is written before the old
  heap's notice, so that is not taken for an exit.
- **Test:** `leases.rs`, `a_job_without_a_lease_is_not_taken_for_cancelled`; seen to fail without the fix.
- **Cost:** cancelling a job whose machine has died now fails after `--grace` and 30 s, and names `--forget`.
- **Attempts to break it:** A second engineer cancelled a busy job that was cut off from etcd. The command failed, rightly, and the order ended the job once it was back.

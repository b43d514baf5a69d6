# A suspended script vanished from the list, and ran beside its rerun

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a script was suspended for 14 s between two steps. `status` listed no job, `--replaces` found none, and both runs published. So it was for a job that slept in the queue until its rerun had ended.
- **Cause:** whoever listed the jobs deleted each that had no lease and held nothing. A rerun told only the jobs that it saw, and only for an hour.
- **Fix:** an entry stays while any lender has the job's account, or its agent is found stopped. A rerun also leaves its record under the name, for 90 days. An agent notes which reruns came before it, and [looks for a later one](../../crates/supervisor/src/agent/replacing.rs) whenever it has slept, lost its lease or been replaced. It also ends a job that was forgotten meanwhile. The agent has the job's standard error from the start, so a job in the queue says why it ends.
- **Test:** `reruns.rs`.
- **Cost:** one more read of etcd for each job, and a write for each rerun. A dead job without far memory is listed for `--job-grace`.
- **Not chosen:** never deleting an entry, as a dead machine's jobs would fill their quotas for good; and a counter for each name, which begins again when etcd loses its data.

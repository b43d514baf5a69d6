# `farside cancel` also ended another owner's job

**Status:** mended.

- **How it showed:** two jobs in containers with one host name had the same pid, and started in the same second. Cancelling one killed both.
- **Found by:** a tester of the operator's tools.
- **Cause:** a job was followed through `exec` by its host, pid and time of submission, which are no identity.
- **Fix:** a job's entry keeps the random id that it started with. The order is posted once, under that id, so it also lasts through any `exec`.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `cancelling_a_job_spares_its_twin_in_another_container`; seen to fail without the fix.
- **Cost:** one more field in a job's entry.
- **Attempts to break it:** a tester's notes: reran the first reproducer, cancelled a job that calls `exec` in a loop, and one of two jobs after etcd was wiped; held.

# A waiting job started under the quota of the time of its submission

**Status:** mended.

- **How it showed:** after `quota --remove` its allocations were still refused, and under a new quota they were not.
- **Found by:** a tester of the operator's tools.
- **Cause:** the limit was set before the wait.
- **Fix:** it is set by the try that grants the reservation.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `a_waiting_job_gets_the_quota_of_the_time_when_it_starts`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: reran the first reproducer. Waiting jobs started when a wipe of etcd took their quota, as documented.

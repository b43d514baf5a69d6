# An outage of 14 s ended a job that was waiting for a second host

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the job had rightly waited for 140 s. It ended with 69 as soon as it stood still.
- **Cause:** the standstill's deadline counted from the start of any wait.
- **Fix:** it counts from the last answer, and only while some of the job's slabs have no copy in reach.
- **Test:** `a_wait_for_a_second_host_does_not_count_towards_a_standstills_timeout`.
- **Cost:** a job that stands still asks its lenders for their reports every 5 s.

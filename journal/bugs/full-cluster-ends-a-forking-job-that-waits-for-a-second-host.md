# In a full cluster of two hosts, one lender's pause ended a job with a forked child

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the parent wrote to memory that its child had inherited. It said that it waited for a second host, and ended with 69 after 130 s, although it had no `--unreachable-timeout`.
- **Cause:** the store waits for a second host only if the request fits the first, so the room for the child's old bytes was refused. The cache took that for an outage, and gave it the default timeout.
- **Fix:** while one host answers, and the job has no explicit timeout, the cache goes on asking. With no host it ends the job as before.
- **Test:** `tests/bugs/full-cluster-ends-a-forking-job-that-waits-for-a-second-host`, which takes minutes.
- **Cost:** none.

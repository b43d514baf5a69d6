# A job that reached only one host was started

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it failed as out of memory, not with status 75.
- **Cause:** one lender's answer was enough.
- **Fix:** [lenders in service on two hosts](../../crates/supervisor/src/agent/reach.rs) must answer.
- **Test:** `a_job_that_reaches_only_one_host…` in `retries.rs`.
- **Cost:** one more query at each start.

# Pinned memory beyond the budget ended the job

**Status:** mended.

- **Found by:** nobody, as it was meant so. It was listed as a bug because the stock program goes on, and because stacks of that size only earn a warning.
- **How it showed:** a job that registered 64 MiB with an io_uring, in a budget of 48, stood still for 10 s and ended with status 78.
- **Cause:** lines that cannot be evicted stay charged to the cache. Once they filled it, no fault could be served.
- **Fix:** `cache/src/budget/crowding.rs`. If such lines have left less than the least cache for 10 s, and none was let go meanwhile, the cache gets its least size beside them until they leave room again. The job warns, and names them.
- **Not chosen:** conceding at once. A `preadv` with `O_DIRECT` into 1,024 scattered pages would then pin as many whole lines, 2 GiB, where it now takes 10 MiB.
- **Test:** `budgets.rs`: `a_job_that_pins_more_than_its_budget_warns_and_goes_on`, which replaces a test of the refusal; two in `crowding.rs`.
- **Cost:** one more lock of the ledger every 5 ms. Such a job still waits those 10 s once, and then has a cache of 8 MiB.

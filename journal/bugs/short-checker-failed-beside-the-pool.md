# The short checker failed once beside the pool of tests

**Status:** the likeliest cause is mended.

- **Found by:** `make test` on ee383114.
- **How it showed:** one violation, after 381 s, where passing runs had taken 138 to 276. Its text was not kept.
- **Cause:** not proven. Seven more runs on crowded cores passed. In the slowest, one round of scattered stores took 107 s, of the 120 that count as a hang, and gave the right answers; on less crowded cores such a round took about a second. All of a cluster's traffic passed through one Python thread, which gets a small share of a core beside 32 tests. The budgets had 3.7 MiB to spare, and each kind of section was used by at least 18 jobs.
- **First fix:** the pool started when the checker had ended. That eased the test, and is undone.
- **Fix:** [native threads pass the bytes on](../checker-design.md#the-proxys-fast-path) while no fault concerns them. No limit, seed or load of the checker's has changed. The closing summary repeats each violation.
- **Test:** the short checker, beside the pool, in `make test`.

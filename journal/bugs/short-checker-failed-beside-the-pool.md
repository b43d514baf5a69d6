# The short checker failed once beside the pool of tests

**Status:** open.

- **Found by:** `make test` on ee383114.
- **How it showed:** one violation, after 381 s, where passing runs had taken 138 to 276. Its text was not kept.
- **Cause:** not proven. Seven more runs on crowded cores passed. In the slowest, one round of scattered stores took 107 s, of the 120 that count as a hang, and gave the right answers; on less crowded cores such a round took about a second. All of a cluster's traffic passes through one Python thread, which gets a small share of a core beside 32 tests. A guardian that killed strangers, which that commit could have, would more likely have given two violations. The budgets had 3.7 MiB to spare, and each kind of section was used by at least 18 jobs.
- **Fix:** the pool starts when the checker has ended. No limit, seed or load of the checker's has changed. The closing summary now repeats each violation.
- **Test:** `tests/bugs/short-checker-fails-beside-the-pool` keeps the old conditions.
- **Cost:** `make test` no longer runs the checker on overloaded cores.

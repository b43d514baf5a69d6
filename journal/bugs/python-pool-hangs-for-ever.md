# `multiprocessing.Pool.map` never returned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** Farside ended a worker in the middle of a task, and the pool waited for its result for ever.
- **Cause:** a child could not give up pages, so it was ended once it had fetched half of the budget. The rule: a child may read
  all of its snapshot.
- **Fix:** what a child has not inherited is a private mapping of a file in memory, from which the job cuts the oldest pages ([the
  design](../runtime-fork.md)).
- **Test:** `child_reads_ten_budgets` and `pythons_pools_give_their_local_results_when_a_lender_dies` in
  `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer ran both kinds of pool over a pandas frame that the parent overwrote, also under
  jemalloc, mimalloc and tcmalloc and with a lender killed; and CPython 3.11's 380 tests of `multiprocessing` with `fork`, with the
  heap far. Nothing differed from local runs.

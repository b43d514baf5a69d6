# A rehearsal compared unfinished files, and misjudged budgets

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with `job > >(sort > out)`, outputs that differed passed. So did four workers with 160 MiB of shared memory in a budget of 64. A script failed whose steps were each within the budget. `--stats /dev/stdout` hung.
- **Cause:** outputs were copied when the first process ended. Only private memory was added up, and none of orphans. The peak of code was added to the peak of data, whenever each had been. And the figures were read back from the user's path.
- **Fix:** the rehearsal [finds](rehearsal-keeps-an-orphan-alive.md) each run's orphans, measures them, and waits for them; after the time limit it warns and goes on, as one may be a daemon. Shared memory counts as data, and only sizes of one look are added. A stream gets a copy of the figures.
- **Test:** `rehearse.rs`: `a_file_is_compared_only_once…`, `one_steps_mapped_file…` and `the_figures_may_go_to_a_stream`, all seen to fail at ee383114; and `shared_memory_is_data`.
- **Cost:** each run that leaves a new daemon takes a minute more, or as long again.

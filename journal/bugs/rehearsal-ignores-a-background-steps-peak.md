# A rehearsal ignores a background step's peak

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it advised `--reserve 72MiB` for a job that needs 314.
- **Cause:** its figures come from `--stats`, which ends with the first process.
- **Fix:** the private cluster's history has the whole job's peak, and a run is timed until its last process ends, unless that is taken for a daemon.
- **Test:** `a_step_that_outlives_its_script_counts_towards_the_time_and_the_reservation` in `rehearse.rs`. It also failed with the first half of the fix, as the summary said that far memory was never used.
- **Beside it:** a failure in a smaller budget threw away the table of the larger ones. That is now printed first; `the_larger_budgets_are_shown_although_a_smaller_one_fails` holds it, and its job printed no table before.
- **What is left:** the costliest lines, and the bytes read and written, still end with the first process.
- **Cost:** none.

# `--stats` forgot the peak before an `exec`

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside rehearse` advised `--reserve 20MiB` for a job that had held 210.
- **Cause:** the file had the last program's peaks and the children's, but not those of the first process's earlier programs.
- **Fix:** the agent adds those to the job's peaks.
- **Test:** `the_statistics_have_a_jobs_peak_over_all_its_programs` in `retries.rs`.
- **Cost:** none.

# Installing Farside again ended the jobs that were waiting

**Status:** mended.

- **How it showed:** when its turn came, each ended with 78: "cannot start the job's gatekeeper".
- **Found by:** a tester of the operator's tools.
- **Cause:** `farside` started itself by the path of a file that had been replaced. `rehearse` and `playground` did so too.
- **Fix:** it then uses `/proc/self/exe`.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `a_waiting_job_outlasts_a_new_installation`; seen to fail without the fix.
- **Cost:** none.
- **Left:** another *version* still ended them, until [a later fix](upgrade-ends-a-job-at-its-exec.md).
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.

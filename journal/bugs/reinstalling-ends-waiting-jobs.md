# Installing Farside again ended the jobs that were waiting

**Status:** mended.

- **How it showed:** when its turn came, each ended with 78: "cannot start the job's gatekeeper".
- **Found by:** a tester of the operator's tools.
- **Cause:** `farside` started itself by the path of a file that had been replaced. `rehearse` and `playground` did so too.
- **Fix:** it then uses `/proc/self/exe`.
- **Test:** `tests/e2e/tests/scheduling.rs`, `a_waiting_job_outlasts_a_new_installation`; seen to fail without the fix.
- **Cost:** none.
- **Left:** the runtime is loaded by its path. After another *version* has been installed, a job is still refused at its start, or at an `exec`,
  and says why.
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.

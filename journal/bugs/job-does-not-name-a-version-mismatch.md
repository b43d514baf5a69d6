# A job did not say that some lenders had another version

**Status:** mended.

- **How it showed:** in a half-done upgrade it said only that "no answer comes" from them, and `status` said `DOWN`.
- **Found by:** a tester of the operator's tools.
- **Cause:** the store took the failed handshake for any broken connection.
- **Fix:** a job names each such lender once, with both versions, whenever it meets one. `status` prints a warning for each.
- **Test:** `tests/e2e/tests/supervision/run.rs`, `a_running_job_and_the_status_name_a_lender_of_another_version`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Beside a lender of the previous version, the job, `status` and `doctor` each named it with both versions, and the job ran on
  the others. It held.

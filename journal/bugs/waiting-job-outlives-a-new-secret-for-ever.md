# A waiting job outlived a new secret for ever

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** after a change of the secret or the protocol, a job in the queue waited without end, and blamed etcd.
- **Cause:** a rejection was taken for silence.
- **Fix:** it says the true reason, and after its `--unreachable-timeout` it ends with status 78.
- **Test:** `a_waiting_job_is_refused_once…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes, and a job that waited beside a silent lender was not taken for a rejected one. It held.

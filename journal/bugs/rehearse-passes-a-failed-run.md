# `farside rehearse` passed a run whose workers Farside had ended

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the workers' results from the local run were still in a database, so the outputs were the same.
- **Cause:** `rehearse` judges by the job's status, and [that hid the end of a
  child](forked-worker-ended-job-exits-0-with-wrong-total.md).
- **Fix:** the workers now finish. If one cannot be served, the job ends with status 78, and so the rehearsal fails. `rehearse`
  itself is unchanged.
- **Test:** `a_rehearsal_fails_if_a_child_is_ended` in `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a second engineer tried a worker that is waited for, one that outlives the job, a grandchild, and a fork
  with no descriptor to spare: each verdict was true. **Found, and [mended since](rehearse-passes-a-killed-child.md):** if the job leaves by a raw `exit_group`, its child is
  killed afterwards, and the rehearsal still passes.

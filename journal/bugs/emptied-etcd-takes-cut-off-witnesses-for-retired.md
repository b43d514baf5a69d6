# After etcd had lost its data, a rerun ran beside a job that was cut off

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the job's witnesses were cut off with it, so they never registered again. The rerun presumed it dead, and both published.
- **Cause:** a witness that was missing from the roster passed for one that had left in good order.
- **Fix:** only an answer or a farewell is a no.
- **Test:** the simulator, with the plant `gap-in-the-roster-counts-as-a-no`; `a_rerun_waits_for_the_silent_witnesses_of_an_unlisted_job…`.
- **Cost:** it is part of [the redesign](../reruns-count-only-answers.md), which has the costs.

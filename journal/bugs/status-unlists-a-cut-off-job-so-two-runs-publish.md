# After `farside status`, a rerun ran beside a job that was cut off

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a job ran on behind a partition with two of four lenders. Once the other two had restarted, `status` dropped it. The rerun started at once, and both published.
- **Cause:** whoever listed the jobs deleted an entry that no member knew, and whose port was silent.
- **Fix:** the entry becomes dormant instead, and reruns read those too.
- **Test:** `a_rerun_waits_for_the_silent_witnesses_of_an_unlisted_job…`.
- **Cost:** it is part of [the redesign](../reruns-count-only-answers.md), which has the costs.

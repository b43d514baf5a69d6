# A rerun that waited for a suspended job held up the whole queue

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** other owners' jobs waited in a nearly empty cluster.
- **Cause:** a rerun was first in the queue for the whole of its wait.
- **Fix:** after 20 s it stands aside, and keeps its place.
- **Test:** `a_rerun_that_waits_for_a_suspended_job_lets_the_queue_pass`.
- **Cost:** such a rerun may then find that a later job has taken free room.

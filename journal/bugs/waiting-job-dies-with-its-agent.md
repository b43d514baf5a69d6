# A job in the queue ends with its agent

**Status:** mended.

- **Found by:** a check of the promises from outside.
- **How it showed:** it ended with 75, and lost its place.
- **Cause:** an agent had a successor only once it had noted the admission, which came after the wait.
- **Fix:** it notes the request as soon as the job is listed, and again with its place. A successor goes on waiting, for the rest of `--reserve-timeout`. An agent that dies before the job is listed still ends it with 75.
- **Test:** `a_job_keeps_its_place_in_the_queue` in `agent_restarts.rs`, which fails without the fix.
- **Cost:** none.

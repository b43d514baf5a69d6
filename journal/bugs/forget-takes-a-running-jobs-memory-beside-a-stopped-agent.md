# `cancel --forget` took the memory of a running job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** only the agent was stopped. The command succeeded, and the lenders dropped a heap that was in use.
- **Cause:** a call that waited at the agent's port outranked the lenders, which heard the job.
- **Fix:** any sign of running outranks a stop. Lenders report the silence only of jobs that hold something, so a job without far memory still goes by its agent.
- **Test:** `a_job_that_lenders_hear_is_not_forgotten…`.
- **Cost:** none.

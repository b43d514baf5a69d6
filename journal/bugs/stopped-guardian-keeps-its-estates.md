# A stopped guardian kept a killed job alive, and a step from its room

**Status:** mended.

- **Found by:** two tests from outside.
- **How it showed:** a suspended job that was killed with its forked child stayed `running` for good. While the guardian was paused, the next step was refused what the job had reserved.
- **Cause:** only the guardian frees an estate, and nobody continued it.
- **Fix:** the agent continues a guardian while it has an estate whose process has gone, and both helpers when the job ends.
- **Test:** `orphans.rs`, `a_suspended_job_ends_if_its_program_is_killed_with_its_child`.
- **Cost:** none.

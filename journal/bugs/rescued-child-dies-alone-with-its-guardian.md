# A job succeeded without the child that had died with its guardian

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `p | cat` lacked the child's output, with status 0, if the snapshot had become local before the guardian was killed.
- **Cause:** the agent watched only guardians that had an estate, and a rescued snapshot is none.
- **Fix:** a guardian also says when it has such snapshots, and the agent watches it then. The child's [alarm](killed-helper-ends-the-job.md) ends the job too.
- **Test:** `orphans.rs`, `a_killed_guardian_ends_the_job_although…`.
- **Cost:** none.

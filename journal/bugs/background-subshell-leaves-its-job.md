# A background subshell leaves its job

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** a launcher ran `( step; step ) &` and exited. The second step was local and unlisted, and ran on beside the rerun.
- **Cause:** a job ends with the last process that has a seat, and a forked subshell has none.
- **Fix:** none has been tried. The agent could wait for all that wear the mark, but the last far step also ends the job itself, in `Place::end_job`, in case the agent is dead.
- **Test:** `tests/bugs/background-subshell-leaves-its-job`.
- **Cost:** none.

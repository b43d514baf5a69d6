# A killed agent took its job's status with it

**Status:** mended.

- **Found by:** that was not recorded. It was among the open bugs without a test.
- **How it showed:** if its agents were killed again and again, `--history` called a job killed that had exited.
- **Cause:** the status came in a message. The agent noted it for its successor up to a second later, or never if the job had ended by then.
- **Fix:** the first process writes its status to the job's shared memory. The note of the job's end has the whole entry for the history, so a successor writes the same one, and not a second.
- **Test:** `the_history_has_the_status…` in `agent_restarts.rs`. Seen to fail without the fix.
- **Cost:** none.

# The last command of `bash -c` ended the job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `bash -c 'python job.py && STATIC-TOOL'` ended with 78 after the work was done. As the last command `unshare -r` failed, `setpriv --reuid` ended with 78, and `unshare -n` stood still.
- **Cause:** bash runs that command by `exec`, and the first process's rules applied to each of its programs.
- **Fix:** the first process [steps down](../the-first-process-steps-down.md).
  So it does at an `exec` without `/proc`, which also ended the job.
- **Tests:** `tests/e2e/tests/processes/last_commands.rs`; seen to fail without the fix.
- **Cost:** `farside run env STATIC-PROGRAM` runs locally, where it was refused. The job names it once it is large.

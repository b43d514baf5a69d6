# The end of a standstill continued a job that had been suspended meanwhile

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `SIGSTOP` or Ctrl-Z during an outage was undone when that ended.
- **Cause:** the agent's own `SIGSTOP` could not be told from anybody else's, and `SIGCONT` discards them all.
- **Fix:** the agent's goes to a thread. Anybody else's waits for the whole process, where the agent looks before it continues that.
- **Test:** `a_job_that_is_suspended_while_it_stands_still…`.
- **Cost:** none.

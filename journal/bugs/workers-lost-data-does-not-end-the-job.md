# Farside ended one process of a job, and the job hung or printed a wrong total

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a step lost both copies of its data, and exited with 69. `step | awk` printed `total 0`, and the job's status was 0. A `multiprocessing.Pool` waited for ever for its worker's task.
- **Cause:** some twenty places ended *their process*, each in its own way. A few also told forked children or parents. None told the other steps, or the first process.
- **Fix:** there is [one way to end](../../crates/shelter/src/last_acts.rs). It records a status and a message in the memory that the job shares. The first process prints the message and writes its statistics,
  [the agent](../../crates/supervisor/src/agent/tree/ending.rs) stops every other process, the first exits with that status, and the agent kills the rest. The process that failed waits until then.
- **Test:** `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **Cost:** one more sleeping thread in each far process. A script can no longer go on after a step that Farside has ended, as with `step || other`.
- **Other ways, rejected by reasoning:**
  - *Each process exits when it sees the record.* Its neighbour in a pipeline may see the end of the pipe first, and a static or local one sees only that. This is what remains if the agent has been killed.
  - *The agent stops the others at once.* A shell with job control takes a stopped step for finished. So the stop comes after the first process's slow work.
  - *The failed process prints the message.* Its standard error may be a pipe to a parent that is about to be killed.
- **What is left:** a process that the agent may not signal, as one under `sudo`, runs on.
- **Attempts to break it:** with the agent dead, or stopped together with the first process for half a minute, a subshell saw its step end and wrote a wrong total. The job's status was 69.
  That [is mended](dead-agent-is-not-replaced.md).

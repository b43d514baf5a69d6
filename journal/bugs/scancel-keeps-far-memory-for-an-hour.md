# Under Slurm a cancelled or crashed job kept its far memory for an hour

**Status:** mended for the guide's script.

- **Found by:** a tester of the operator's tools.
- **How it showed:** with `proctrack/cgroup`, in every run.
- **Cause:** Slurm kills all that is left when the script ends, before the agent has reported the exit.
- **Fix:** the script outlives `SIGTERM`, which only it is sent, ends the job by `farside cancel`, and so waits for that report. A script without these lines is [like a killed container](killed-container-keeps-its-memory.md).
- **Test:** `the_batch_script_of_the_slurm_guide…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The guide's script, run without Slurm, gave the right status and left no far memory after a normal end, SIGTERM to it or to
  all its processes, a killed job, and an end without etcd. It held.

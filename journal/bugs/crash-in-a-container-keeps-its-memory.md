# A program that crashed in a container kept its memory

**Status:** mended for a container's first process and its children.

- **Found by:** [the study of failures](../study-failures.md).
- **How it showed:** the lenders kept the heap for `--job-grace`, so the rerun was refused.
- **Cause:** only an exit told the lenders. After a crash the agent does, but it dies with its container.
- **Fix:** such a process has a stand-in for the default action of `SIGSEGV`, `SIGBUS`, `SIGILL`, `SIGFPE` and `SIGABRT`, which says goodbye first. The first process outlives a signal that is merely sent to it, so there only a real fault counts.
- **Test:** `a_program_that_crashes_in_a_container_frees_its_memory_at_once` in `scheduling.rs`.
- **Left open:** a stack's overflow without an alternate stack runs no handler, and nor does [a kill](killed-container-keeps-its-memory.md). Further down a container's tree of processes, the agent must win its race.

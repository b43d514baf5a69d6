# SIGUSR1 to all of a job's processes killed the gatekeeper, and so the job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** status 78, before the program had saved its work.
- **Cause:** the gatekeeper and the agent survived only three signals. The rule: a signal to all of a job's processes concerns
  only the program.
- **Fix:** both are started with every signal blocked, and so is the go-between that stays in a container.
- **Test:** `gate.rs`: `signals_to_all_of_a_jobs_processes_reach_only_the_program`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer sent every signal that a program can catch to the job, its forked child, its agent and
  its gatekeeper, and forked again afterwards. Found nothing. A third sent signals 1 to 35 (but `SIGKILL`) and 64 to all three, with the program's action
  the default, a handler, a blocked handler or `sigwait`, and compared with the stock program. Two differ. glibc's private signal 33 is ignored, as in any program with threads.
  A blocked `SIGSEGV` [was taken by one of our threads](blocked-sigsegv-reaches-our-thread.md).

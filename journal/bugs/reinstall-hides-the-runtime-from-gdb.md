# An installation hid the runtime from gdb

**Status:** mended before any release had it.

- **Found by:** a tester of that fix.
- **How it showed:** after an installation, gdb showed false values of a job that had since called `exec`, or read from the job's pipe. A `dlopen` by descriptor got the runtime.
- **Cause:** [a fix](upgrade-ends-a-job-at-its-exec.md) loads the old runtime as `/proc/PID/fd/N`, and that descriptor was then moved.
- **Fix:** it has a high number from the start, and keeps it. If the installed file has the same bytes, its path is used.
- **Test:** `the_name_of_a_replaced_runtime_still_leads_to_it` in `tests/e2e/tests/supervision/scheduling.rs`; its finder's scripts failed without the fix.
- **Cost:** after another version was installed, gdb declines such a job's script, and says so.
- **Attempts to break it:** a tester's notes: The finder's case passes. Limits on open files from 20 to 20,000, lowered limits, nested jobs, a container's first process
  and wrappers behaved as before the change; most were also tried after the same and another runtime was installed. It held.

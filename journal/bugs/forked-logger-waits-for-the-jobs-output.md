# A job ended with status 78 if a large forked child waited for the end of its output

**Status:** mended.

- **How it showed:** the job had led its standard output into a pipe to its child, whose snapshot was too large to leave. Each waited for the other for 10 s.
- **Found by:** a second engineer, by reading.
- **Cause:** a job that feigns its end kept descriptors 0 to 2, whatever they had become.
- **Fix:** it keeps them only if they are still what it was started with.
- **Test:** `forks.rs`: `a_child_that_is_too_large_to_leave_may_wait_for_the_jobs_end`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: a logger too large to leave, behind a pipe or a socket that was descriptor 1 alone or also 0 or 2; held.

All this waiting at an exit has since gone: [a guardian process](../fork-guardian.md) serves the children.

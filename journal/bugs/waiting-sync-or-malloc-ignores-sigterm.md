# A job that waited for its lenders in a sync or in `malloc` ignored `SIGTERM`

**Status:** mended.

- **How it showed:** with all lenders paused, a job with one thread outlived `SIGTERM` by up to `--unreachable-timeout`.
- **Found by:** a tester of the promises.
- **Cause:** the cache's locks blocked every signal, to keep handlers out. The rule: a signal that has no handler need not wait.
- **Fix:** inside the runtime or a tuned loop, `SIGHUP`, `SIGINT`, `SIGTERM`, `SIGALRM`, `SIGTSTP` and the two user signals [are not blocked](../../crates/critical/src/section.rs) unless they have had a handler.
- **Test:** `lender_faults.rs`: `a_signal_without_a_handler_ends_a_job_that_waits_for_its_lenders`; seen to hang without the fix.
- **Cost:** none expected; not measured.
- **What is left:** a handler still waits for the end of such a call, since it may touch far memory.
- **Attempts to break it:** a tester's notes: with all lenders paused, SIGTERM ended jobs that waited in sync, calloc, mmap, mremap, mlock, a direct read, write, a fault
  and an exit. It waits if it once had a handler, as documented. `sigwait` (3,000 signals) and handlers set late under load held.

# The refusal of an unseen handler hung until the agent killed the job

**Status:** mended.

- **Found by:** a chance failure of `a_handler_that_is_set_from_the_main_stack_is_seen_or_refused`, in 3 of about 65 runs on a crowded machine.
- **How it showed:** the refusal was printed, and 35 s later the job ended with 137, not 78.
- **Cause,** from one backtrace: the unseen handler had interrupted the main thread while that held the local heap's lock, and was stuck on a far page. The watch that finds such handlers takes no lock for that very reason. But its thread then printed by the queue and wrote the last statistics, and both allocate. No other thread was standing by to bound the wait.
- **Considered:** not to allocate under the timeline's lock, where this backtrace waited. That mends one lock of many. A second thread that only stands by would cost every job a thread, and still take 25 s.
- **Fix:** a process whose watch has decided the end prints directly and does not wind up, just as when the program's own thread finds the handler.
- **Test:** `a_watch_that_ends_the_job_waits_for_no_lock` in `crates/shelter/src/last_acts.rs`, whose winding up never returns; seen to fail without the fix.
- **Cost:** such a job's `--stats` is the last periodic one.
- **What is left:** if standard error takes nothing at that moment, the agent still has to kill the job.

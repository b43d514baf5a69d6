# A `SIGSEGV` that was sent acted although it was blocked

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a program that blocked it, was sent one, and meant to take it with `sigwait` died at once.
- **Cause:** our threads left it open, and each of the cache's locks unblocked it on the program's threads too.
- **Fix:** our threads start with it blocked, and [the locks](../../crates/critical/src/locks.rs) leave it as it is.
- **Test:** `a_sigsegv_that_is_sent_waits_while_it_is_blocked` in `steps.rs`, seen to fail without the fix.
- **Cost:** if one of our threads touches far memory just as a crash is being prepared for its core dump, the job dies of `SIGSEGV` instead of that crash's signal.

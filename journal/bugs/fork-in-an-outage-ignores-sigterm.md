# SIGTERM did not end a fork that waited for the lenders

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with one of two hosts down, a `fork` waited for its write-backs without a limit, and with every signal blocked.
- **Cause:** the fork blocked signals before it entered the runtime, and only in there are those spared that simply end the process.
- **Fix:** it blocks them inside, and the spared ones only for the system call.
- **Test:** `sigterm_ends_a_fork_that_waits_for_a_second_host` in `tests/e2e/tests/processes/orphans.rs`; seen to fail without the fix.
- **Cost:** none.

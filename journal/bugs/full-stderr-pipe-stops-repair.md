# A job whose standard error was a full pipe repaired nothing

**Status:** mended.

- **How it showed:** under `job 2>&1 | less`, slabs kept one copy after a crash, and a second crash much later ended the job.
- **Cause:** the store's control thread wrote its news itself. So did the threads that follow the members, keep the budget and trim the heap, and all threads of a lender. The rule: no thread that others depend on waits for standard error.
- **Fix:** they [post](../../crates/shelter/src/posting.rs) their lines to a thread that only writes. They wait half a second for it, so that order is kept and an exit loses nothing, and not again until it has caught up.
  A job's last message, before status 69 or 78, still waits, as any program's would.
- **Test:** `a_standard_error_that_takes_nothing…` in `tests/e2e/tests/durability/repair.rs`; seen to hang without the fix.
- **Cost:** one more thread in each job and lender. While nothing is read, only the latest 256 lines are kept, and those are lost at an exit.
- **Found by:** a tester of the store.
- **Attempts to break it:** a tester's notes: A job and a lender with debug logging wrote to a full pipe, a broken pipe and /dev/full, while a lender was stopped or
  killed; also sigwait beside the new thread, and a notice at exit, _exit, pthread_exit and with descriptor 2 closed. All held.

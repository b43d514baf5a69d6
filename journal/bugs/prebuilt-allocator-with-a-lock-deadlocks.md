# A prebuilt allocator with a lock hung a tuned program

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** one thread slept on the allocator's mutex with its frame held. The other held the mutex, and waited in `mprotect` for that frame.
- **Cause:** as for [the stale reads](prebuilt-operator-new-runs-behind-buffers.md).
- **Fix:** the same.
- **Test:** `an_operator_new_without_bitcode_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs` holds the rule. The tester's case passed when run again.
- **Cost:** as there.
- **Attempts to break it:** a tester's notes: an `operator new` with a mutex that opens its arena by `mprotect`, built by gcc as a shared library and as an archive, under
  a tuned loop on three threads; six runs gave the stock sum.

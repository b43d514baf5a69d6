# Stores that another thread had buffered changed pages that were read-only

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** an incremental snapshot missed some 30 pages, which raised no signal.
- **Cause:** `mprotect` waited for look-ahead, but not for store buffers, which drain round the kernel's checks. The rule: a
  protection takes effect only after every earlier store to its pages has reached its home.
- **Fix:** a frame says while it may hold stores. Each call that restricts far memory waits until those frames have polled and
  drained, which [is bounded](inner-loop-never-hears-signal.md); so does one that overtakes another such call. The stack of a TLS
  handshake is now made without a call that the gate stops, as the gate's thread may be the one that waits. A program with a write
  barrier [buffers no stores](fault-handler-reads-old-values.md) anyway.
- **Test:** `a_protection_waits_for_the_stores_that_other_threads_have_buffered` in `tests/e2e/tests/tuning/rewrites.rs`; its program was
  seen to go wrong without the fix.
- **Cost:** such a call waits for the next poll of each storing thread, usually under a millisecond, and for its drain; not
  measured.
- **Attempts to break it:** a second engineer tried three storing threads, a handler that is installed only just before the
  protection, and `mprotect` by function, by a bare instruction and as `pkey_mprotect`. Nine runs found nothing. The program was not
  seen to miss a page on 7f4d0a7 either, where most runs timed out.

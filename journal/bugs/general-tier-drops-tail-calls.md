# General versions lost their tail calls

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a threaded interpreter that needs 64 KiB of stack overflowed 8 MiB.
- **Cause:** a store came after every call that the general tier follows. The rule: nothing is added after a call in tail
  position.
- **Fix:** that store is left to the caller. The other two places that broke the rule are mended for functions that may recurse:
  the tag of an allocation site, and the profiler's shadow stack.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `recursive_frames_stay_small_and_jumps_stay_jumps`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tuned a threaded interpreter of a million steps, whose handlers gather, loop and
  allocate, at `-O1` and `-O3`; found nothing.

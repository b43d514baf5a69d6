# A tuned loop read a field before the call that updates it

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a wrong total, when a pointer that was usually far named a record on the stack, and a helper changed that
  record between two loads.
- **Cause:** a call that writes only local memory was classed as having no effect, so two loads on either side of it shared one
  check, and the later one moved up. The rule: a pointer that the plan takes for far may be local, so an access moves only past
  what cannot touch its bytes, wherever they are.
- **Fix:** such a call, and one that may set `errno`, is now `Effect::Local`, which ends every run of accesses. Of the other
  rewrites, buffered stores already stopped at any call; records in sectors now end there too; fills and strips move no access; a
  lowered copy stays in place; and what slices and twins load is only a prediction.
- **Test:** `crates/pass/tests/snapshots/call_that_writes_a_local.ll`; seen to fail without the fix. The differential fuzzer
  generates such pointers.
- **Cost:** one more check where such a call lies between two accesses to a record; not measured.
- **Attempts to break it:** a second engineer tried a pointer that is by turns far, on the stack, global and thread-local, across
  calls, `modf`, `memcpy`, assembly and a write of `errno`, also under the restless governor; found nothing.

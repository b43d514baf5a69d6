# A program that lowered its stack limit overflowed once tuned

**Status:** mended, but for tuned frames of up to 64 KiB, or as many as were in use before the change.

- **Found by:** a tester of [the fix](raised-stack-limit-overflows-when-tuned.md) for a raised limit.
- **How it showed:** a program that sets 128 MiB crashed if it started with no limit.
- **Cause:** the room for tuned frames came from the first limit.
- **Fix:** the main thread gets that room in steps, each only while the limit has not fallen.
- **Test:** `a_recursion_fits_the_limit_that_its_program_has_lowered` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** one system call for each 64 KiB of depth, once. After lowering its limit, a program's recursions run untuned.
- **Attempts to break it:** a tester's notes: a limit lowered by another thread, twice, after being raised and in a forked child held, as did a fiber and a signal's stack
  in a local variable, from 8 MiB and from no limit. But the new system call kills a tuned program whose own seccomp filter forbids it, outside a job
  ([tuned-recursion-is-killed-by-a-sandbox](tuned-recursion-is-killed-by-a-sandbox.md)).

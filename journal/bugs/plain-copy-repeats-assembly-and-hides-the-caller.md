# A plain copy repeated its assembly, and hid the caller

**Status:** mended.

- **Found by:** a tester of [the fix for recursion on fibers](tuned-recursion-overflows-a-fiber.md), which had caused it.
- **How it showed:** `__builtin_return_address(0)` named our own code on a thread of `thrd_create`. Tuning failed on `.macro`, `.equiv` and some labels.
- **Cause:** such functions were copied, and called through another.
- **Fix:** they get no plain copy.
- **Test:** `a_function_knows_its_caller_and_defines_its_names_once` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** such a function is not tuned if it is seen to recurse.
- **Attempts to break it:** a tester's notes: labels with `%=` and `.set` held. A label with `$`, or a quoted one, still fails the tuning
  ([plain-copy-repeats-a-label-with-a-dollar](plain-copy-repeats-a-label-with-a-dollar.md)). The return address was not attacked.

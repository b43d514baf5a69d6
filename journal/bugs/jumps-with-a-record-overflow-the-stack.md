# A chain of tail calls that pass a record overflowed once tuned

**Status:** mended.

- **Found by:** a tester of [the fix for recursion on fibers](tuned-recursion-overflows-a-fiber.md), which had caused it.
- **How it showed:** two functions that `musttail` to each other with a record by value left a frame at every step.
- **Cause:** the function that chooses a body trusted LLVM to turn its call into a jump.
- **Fix:** that jump is always forced, and a function that takes a record gets no plain copy.
- **Test:** `jumps_that_pass_a_record_stay_jumps` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** such a function is not tuned if it may recurse, which includes calling through a pointer or into a library.
- **Attempts to break it:** a tester found that such a function was still rewritten, without a copy, where its cycle is not seen, and so overflowed a fiber. That is mended; `a_function_that_takes_a_record…` holds it.
  A tester's notes: 20 million jumps held under four more sets of flags. But a function with a record whose cycle is not seen is now rewritten without a plain copy, and
  overflows a fiber ([recursion-with-a-record-overflows-a-fiber](recursion-with-a-record-overflows-a-fiber.md)).

# A tuned recursion overflowed a stack that the program provides

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a search that fits a fiber's stack in the stock build died of `SIGSEGV` once tuned. So would one on a signal
  stack, on a stack given to `pthread_attr_setstack`, or in a thread of `thrd_create`.
- **Cause:** tuned frames are larger, and [the first fix](tuned-recursion-overflows-stack.md) enlarged the stacks that it could.
  The rule: a program that fits its stack in the stock build fits it when tuned, on every thread.
- **Fix:** a function that may recurse, and that tuning changes, has a [plain copy](../../crates/pass/src/frames/plain.rs). It runs
  its tuned body only in the part of a stack that Farside has added, or for a thread's first three such frames elsewhere. So nothing
  rests on the factor of 32 any more. In C and C++ the copy of a function in a visible cycle is made before any inlining. One that
  cannot be copied is left as it was. Outlining loops would not have done, as the recursive call is usually inside the loop.
  [What is left](../../docs/reference/limits/memory.md#stacks) is a constant, and [inlining where no cycle can be seen](unseen-recursion-overflows-a-fiber.md).
- **Test:** `a_recursion_goes_as_deep_on_a_stack_of_the_programs_own` in `tests/e2e/tests/tuning/sameness.rs` fills six such stacks to
  within 4 KiB, with six recursions. Its program overflowed without the fix.
- **Cost:** a call into the runtime at each entry of such a function; and deep levels on such stacks get their data by page faults,
  and have no source lines. With 256 MB in 64 MiB, `join` fetched 1.8% of its bytes by faults, `rollup` 1.6%, and `pagerank`
  under 0.1% (one run each).
- **Attempts to break it:** its author found that LLVM's inliner took each function with an early
  copy for a tiny one, and [made Lua's far larger](tuning-an-interpreter-does-not-end.md); and that a variadic function
  which was left as it was still had a twin declared, which failed the link. Both are mended, with tests.
  A tester's notes: About 20 kinds of recursion (records by value, four other calling conventions, vectors, exceptions, longjmp, variable arguments, alloca, computed
  goto) under five sets of flags, tuned and with random plans, local and far, on the main stack and a fiber, gave the stock output; so did coroutines, locally. Broken:
  jumps that pass a record by value leave frames and overflow ([jumps-with-a-record-overflow-the-stack](jumps-with-a-record-overflow-the-stack.md)); a plain copy repeats
  assembly, and the chooser hides the return address ([plain-copy-repeats-assembly-and-hides-the-caller](plain-copy-repeats-assembly-and-hides-the-caller.md)); a stack
  limit that the program raises itself is not enlarged ([raised-stack-limit-overflows-when-tuned](raised-stack-limit-overflows-when-tuned.md)).
  A tester's notes: Broken: two functions that call each other and read globals get frames of 48 and 112 bytes in place of 32 and 16. They overflow a fiber when tuned,
  and even the main stack when untuned ([untuned-recursion-overflows-its-stack](untuned-recursion-overflows-its-stack.md)).

# A thread did not run on the stack that it was given

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** SBCL died at its first collection. A small collector scanned the stack that it had given, found no root, and swept a live object, with status 0.
- **Cause:** a far stack was replaced by a local one, since the runtime's thread-local variables lie in it and must never fault.
- **Fix:** the stack's lines are ceded to the kernel, as for `mlock`, until its thread has gone. That is never refused for the budget's sake, and takes no huge pages.
- **Test:** `threads_run_on_the_stacks_that_they_are_given` in `tests/e2e/tests/memory/advice.rs`, in a first process, a step, a forked child and a worker; seen to fail without the fix.
- **Cost:** the 2 MiB around such a stack stay local. Tuned loops on such a thread go by page faults, as on any far stack.
- **Wrong turns:** the first version took the local pool for far memory, and refused stacks there. The second refused such a thread's `fork`: the gate stopped every `clone` whose thread id is far, and took that one for a bare call.
- **Attempts to break it:** a test from outside broke the third version twice. It kept a stack local until that was freed, which a small block or jemalloc never tells us: 200 threads in turn took 409 MiB in a budget of 96.
  And it refused a stack with an unmapped guard, or one that was mostly reserved. Both are mended, with tests beside the first.
- **A bug of the fix:** `pthread_create` failed with `EAGAIN` if a locked robust mutex or a pinned page kept the stack's line split. The stack's pages in such a line are now wired instead.
  The test is the case `robust` of `a_stack_may_have_a_hole…`.

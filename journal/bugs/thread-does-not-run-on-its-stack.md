# A thread did not run on the stack that it was given

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** SBCL died at its first collection. A small collector scanned the stack that it had given, found no root, and swept a live object, with status 0.
- **Cause:** a far stack was replaced by a local one, since the runtime's thread-local variables lie in it and must never fault.
- **Fix:** the stack's lines are ceded to the kernel, as for `mlock`, until they are freed. That is never refused for the budget's sake, and takes no huge pages.
- **Test:** `threads_run_on_the_stacks_that_they_are_given` in `tests/e2e/tests/advice.rs`, in a first process, a step, a forked child and a worker; seen to fail without the fix.
- **Cost:** the 2 MiB around such a stack stay local. Tuned loops on such a thread go by page faults, as on any far stack.
- **Wrong turns:** the first version took the local pool for far memory, and refused stacks there. The second refused such a thread's `fork`: the gate stopped every `clone` whose thread id is far, and took that one for a bare call.

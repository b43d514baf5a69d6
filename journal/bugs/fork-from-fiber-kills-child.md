# A `fork` on a far stack killed the child

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** most children of a fiber whose stack came from `malloc` died of a signal before `fork` returned.
- **Cause:** the child's handler ran on the program's stack before faults were served. It reached a missing page, which the kernel
  filled with zeros and we then dropped. The rule: until it is served, a child touches only pages that it is known to have.
- **Fix:** the three pages around the stack pointer are kept mapped for the fork, and the handler moves to the runtime's stack at
  once. The other thing that glibc touches so early, the slots of late keys under a program's own `malloc`, is now kept mapped
  too.
- **Test:** `fork_on_a_far_stack` in `tests/programs/torture/snapshots.c`; seen to fail without the fix. `late_keys_on_the_heap`
  no longer accepts status 78.
- **Cost:** a line with such slots stays local while their thread lives.
- **Attempts to break it:** A second engineer forked in a Ruby `Fiber`, and by `_Fork` in a timer's handler during `malloc` and
  `fopen`. Found nothing.

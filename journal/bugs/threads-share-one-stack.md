# Threads that were given stacks from the heap through one attribute object ran on the same stack

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `SIGSEGV` or a hang.
- **Cause:** our `pthread_attr_setstack` ignored a far stack, and left the previous one in the object. The rule: a stand-in leaves
  the program's objects as the real function would.
- **Fix:** that stand-in is gone. `pthread_create` decides, on a copy, which covers `pthread_attr_setstackaddr` too.
- **Test:** `stand_ins.rs`: `threads_with_stacks_from_the_heap_have_one_each`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **What is left:** such a thread still runs on a local stack of the same size, which `pthread_getattr_np` reports truly.
- **Attempts to break it:** a second engineer gave twelve threads stacks from globals, `malloc` and `mmap` in turn, through one
  attribute object; found nothing.

# A handler's jump to `mprotect` was taken for the runtime's own call

**Status:** mended.

- **Found by:** a test of tuned programs from outside.
- **How it showed:** a write barrier missed every store after its first round, with status 0. Stores to such pages could also be lost at an eviction.
- **Cause:** callers are told apart by their return address. Inside a tuned loop the runtime calls a fault's handler, and `-O2` makes the handler's last call a jump. So `mprotect` went straight to the kernel, and the cache took writable pages for read-only ones.
- **Fix:** the runtime calls the program's functions through `call_program`, whose return address counts as the program's. `clone`'s function is the one other such call.
- **Test:** `a_handler_may_end_in_a_jump_to_mprotect` in `tests/e2e/tests/memory/advice.rs`.
- **Cost:** none.

# A step whose sanitizer was preloaded was refused

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `LD_PRELOAD=libasan.so PROGRAM` in a script exited with 78.
- **Cause:** only the executable's own imports kept a step local.
- **Fix:** so does a sanitizer's name in `LD_PRELOAD`. A second `exec` from the runtime's constructor would catch more, but it cannot call the C library before the sanitizer has started.
- **Test:** `a_step_or_a_last_command_may_preload_a_sanitizer`; seen to fail without the fix.
- **Cost:** one more pass over a step's environment. A step with only `-fsanitize=undefined` may now be far, as a first process always could.
- **What is left:** a sanitizer under another file name, or one that only a library of the program's links, is still refused. `FARSIDE_CHILDREN=local` runs such a step.

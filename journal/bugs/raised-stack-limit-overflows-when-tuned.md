# A program that raised its own stack limit overflowed once tuned

**Status:** mended.

- **Found by:** a tester of [the fix for recursion on fibers](tuned-recursion-overflows-a-fiber.md).
- **How it showed:** after `setrlimit` to 128 MiB, a search that takes 100 MiB crashed.
- **Cause:** tuned frames could use all of the main stack's extension, whose size came from the first limit.
- **Fix:** they may use only the original stack. The extension grows with any later limit, and is left for plain frames.
- **Test:** `a_recursion_fits_the_limit_that_its_program_has_raised` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** on the main thread, a recursion runs untuned below its first 8 MiB, or whatever the limit was at the start.
- **Attempts to break it:** a tester's notes: limits raised from 1 and 8 MiB to 128 MiB, 512 MiB and none held, also over `fork` and `exec`, without ASLR and under
  `ulimit -v`. The same program overflows if its fixed limit is below the one it starts with, as under `ulimit -s unlimited`
  ([lowered-stack-limit-overflows-when-tuned](lowered-stack-limit-overflows-when-tuned.md)).

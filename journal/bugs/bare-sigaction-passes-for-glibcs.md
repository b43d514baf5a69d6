# A handler that was set by a bare `rt_sigaction` read old values

**Status:** mended.

- **Found by:** a review, at e301a37.
- **How it showed:** a handler read an atomic that its own thread's tuned loop had stored. In 20 runs, 9 saw old values and ended with status 0, and 11 ended with status 78.
- **Cause:** the gate told glibc's instruction from others by its offset in its page, so a library's or generated one at that offset passed, and its handler had no stand-in.
  `int 0x80` and x32's calls passed at any offset. The rule: every handler gets its stand-in before it takes effect, or no tuned loop runs.
- **Fix:** the job has [addresses of its own](../system-calls-by-bare-instructions.md#a-fourth-attempt-addresses-of-the-jobs-own), from which every such call is stopped.
  Libraries that have to lie elsewhere are searched at the start. 32-bit calls are refused.
  The search at first knew only the offsets of `rt_sigaction`, so a library could place code by a call at the offset of glibc's `mprotect`, and set a handler from there. It now knows every call that can place code.
  Before that, the test's loop ran tuned beside an unseen handler; in those two runs it read no old value.
- **Test:** the tests of handlers, and `a_job_makes_no_32_bit_calls…`, in `tests/e2e/tests/processes/addresses.rs`; seen to fail without the fix.
- **Cost:** none in loops. Under a hard limit on the stack a job reads its libraries' code once at its start, and runs as if untuned if that may hold such an instruction.
- **Attempts to break it:** three succeeded, and each is mended with a test in the same file.
  - Code on an executable main stack read old values with status 0. The gate now [watches that stack](../system-calls-by-bare-instructions.md#code-on-the-main-stack).
  - So did code at a usual address that was made executable by an `mprotect` at glibc's offset, in one run of four. Such a call from the job's addresses is now stopped at any offset.
  - Under a hard limit on the stack, a second C library lands among the executables' addresses, and its threads were refused `set_robust_list`.

  These behaved as at e301a37, under a soft and a hard limit: signals during 20 `exec`s in a row, `system` in a thread during one, generated code at
  hinted addresses, mappings of 1 to 64 TiB, a stack that grows after `setrlimit`, and the sizes of threads' stacks. No job was run by a user other than root.

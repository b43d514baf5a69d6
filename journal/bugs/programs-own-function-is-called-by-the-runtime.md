# The runtime called a program's own `unlink`, and read its frozen clock

**Status:** mended.

- **Found by:** a tester of stock programs.
- **How it showed:** a valid program that had a function named `unlink` or `socket` died by `SIGSEGV`. One under `faketime -f` hung (`frozen-clock-hangs-the-job`).
- **Cause:** the runtime's imports were bound to the first definition. The rule: like the C library, the runtime calls no function of the program's by accident.
- **Fix:** as it is loaded, it [binds each import](../../crates/runtime/src/c_library/bindings.rs) that the C library defines to that definition.
- **Test:** `functions_with_the_c_librarys_names…` in `stand_ins.rs`; seen to fail without the fix.
- **Cost:** a preloaded library that wraps `socket`, say, no longer sees the runtime's calls.
- **What is left:** a clock that is frozen for `farside run` itself also reaches the job's agent. That was not tried.
- **Attempts to break it:** a tester's notes: Python with numpy and multiprocessing (also under fakeroot and three allocators), Java, Node, Perl, bash, sort and gdb gave
  the stock results as jobs; held.

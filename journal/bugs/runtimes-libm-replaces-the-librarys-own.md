# The runtime's `libm` got ahead of a library's own maths library

**Status:** mended.

- **Found by:** a tester of stock programs.
- **How it showed:** a stock program printed other numbers as a job, if one of its libraries linked a maths library before `-lm`. A plug-in that needed a newer `libgcc_s` failed to load.
- **Cause:** the runtime needed `libm` and `libgcc_s`, which were so loaded before every indirect dependency. The rule: the runtime changes no other library's place in the order of symbols.
- **Fix:** it has [private copies](../../crates/runtime/src/c_library/own_copies.rs) of the four functions that it uses, from the `libm` crate. It never unwinds, so its copies of the unwinder's functions do nothing.
- **Test:** `functions_with_the_c_librarys_names…` and `the_runtime_loads_no_library…` in `stand_ins.rs`; seen to fail without the fix.
- **Cost:** a panic in the runtime prints no backtrace; its core dump still has one.
- **Attempts to break it:** a tester's notes: numpy gave the stock bits. Without `libgcc_s`, both kinds of cancellation (in a forked child too), `pthread_exit`,
  `backtrace` in a handler, and a C++ plug-in of a C program that throws out of a fault handler behaved as stock; held.

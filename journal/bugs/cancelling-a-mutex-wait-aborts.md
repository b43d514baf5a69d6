# Cancelling a thread that waited for a mutex aborted the process

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** "panic in a function that cannot unwind", with asynchronous cancellation. It was found by comparing the
  stand-ins with the C library.
- **Cause:** the stand-ins were declared "C-unwind", which in a build that aborts on panics stops any unwinding. The rule: a
  stand-in lets pass what the real function does.
- **Fix:** they are plain "C" functions. The same comparison mended the errors of `mmap` with an odd offset, `mlockall` with bad
  flags, and `fexecve` with a bad descriptor.
- **Test:** `stand_ins.rs`: `results_errors_and_cancellation_are_the_c_librarys`; its program was seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer cancelled `lock`, `timedlock` and `clocklock` on plain and robust mutexes in far
  memory, with cleanup handlers; found nothing.

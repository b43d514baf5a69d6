# The handler of a fault in a tuned loop did not see its own thread's stores

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a handler counted about 7,000 rows too few. The job printed a line, and ended with status 0.
- **Cause:** a fault finds a store buffer half written, so it cannot be drained; and stores were buffered until the first fault.
  The rule: none of the program's code runs on a thread while its stores are in a buffer.
- **Fix:** a program that sets a handler for `SIGSEGV`, `SIGBUS`, `SIGFPE`, `SIGILL`, `SIGTRAP` or `SIGSYS` buffers no store from
  then on, and that call first waits until every thread has drained. So such a handler may also leave in any way, and the code
  that ended the job with status 78 is gone. The one exception is the handler of Rust's standard library, which only ends the
  process; the pass marks where that starts. Sealing the buffered objects during the handler (f562073) was not taken over: it ends
  valid programs.
- **Test:** `the_handler_of_a_fault_sees_the_stores_of_its_loop` in `tests/e2e/tests/tuning/exits.rs`; seen to fail without the fix. Two
  tests there that accepted status 78 now demand the stock build's output.
- **Cost:** a program with such a handler, be it only a crash reporter, makes its stores in place or through the shared cache. So
  does an untuned Rust program that loads a tuned library.
- **Attempts to break it:** a second engineer read a scattered table in handlers of `SIGFPE`, `SIGILL` and `SIGABRT`, set by
  `sysv_signal`, `sigset` and `bsd_signal`, also under the restless governor; found nothing.

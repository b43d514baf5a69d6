# A tuned loop kept values that a fault's handler had changed

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a loop faulted on a protected page. The handler changed the keys and the table that the loop was about to read,
  and returned. The job printed a wrong sum, and ended with status 0.
- **Cause:** loads were buffered thousands of iterations ahead, and a fault cannot revalidate a buffer, as registers point into it.
  The rule: none of the program's code runs on a thread while its loop goes on with a private buffer.
- **Fix:** a program that sets a handler for a fault has no private buffers from then on, for loads as
  [for stores](fault-handler-reads-old-values.md). That call waits until each running loop has forgotten its buffers, and a loop
  that was in a call forgets them as it resumes. Whether a handler will ever return cannot be known beforehand. Reloading every kind
  of buffer in place after it has returned would keep the speed; that was not built.
- **Test:** `a_loop_sees_what_the_handler_of_its_fault_has_changed` in `tests/e2e/tests/tuning/rewrites.rs`, with a handler that is set
  before the loop, and one that another thread sets during it. Its program printed a wrong sum both ways without the fix.
- **Cost:** only for a program with such a handler, or one started under a debugger. With 256 MB in 64 MiB on a busy machine, without
  a handler and with one: `join` 7.5 and 71 s, `rollup` 3.0 and 19 s, `pagerank` 3.4 and 5.7 s (one run each). That includes the older
  cost of unbuffered stores.
- **Attempts to break it:** a tester's notes: a handler was set while another thread waited inside each of eight tuned loops (on a volatile, an atomic, a mutex, a spin
  lock, a pipe; in a list, a sweep, a search), under three settings of the governor. No hang or wrong sum was seen; the list and the search outlasted a limit of 25 s,
  thrashing, and were right in 77 s and 52 s when run again under the default setting.

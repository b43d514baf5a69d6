# gdb showed old values in a live job, and zeros in some cores, without a word

**Status:** mended for core files, and for every stop but that of the attachment itself. That one stays for a debugger that does not run our script; gdb now warns that it has declined it.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the core of a stack overflow showed 0 on all 24,576 pages. In a job that was stopped inside a tuned loop, about 150 pages showed replaced values.
- **Cause:** no handler prepares such a core, and gdb reads its empty segment as zeros; a loop's stores may be in buffers. Our script hides both, but only the
  Debian package installed it. The rule: a debugger shows the true value, or none.
- **Fix:** the job's agent strikes the empty segment from the core. The runtime carries the script, which gdb runs after `make install` as root or the package;
  otherwise it says which line to add. Both are carried over from f562073. A job whose tracer at its start is named like gdb or lldb buffers no stores.
- **Why a case stays open:** `ptrace` stops a job between any two instructions, and [nothing in the job can run then](../core-dumps.md#a-live-job-inside-a-tuned-loop).
- **Test:** `a_core_that_no_handler_could_prepare_is_mended_for_any_debugger` and `a_job_that_starts_under_gdb_…` in `tests/e2e/tests/memory/debugging.rs`; seen to fail without the fix
  (the second because gdb could read no page; the reproducer shows the false values). The others there now use the embedded script.
- **Cost:** the agent wakes once a second, and lists the job's working directory at its end. Under gdb, random stores mostly fault. Not measured.
- **Attempts to break it:** A second engineer attached gdb to a waiting job and let it run into a tuned loop, which shows old values:
  `tests/bugs/late-debugger-shows-old-values`, which is open. Three cures were weighed. Polling for a tracer misses the stop of the attachment itself.
  A watcher that gdb does not stop races with gdb's reads. Storing in place to mapped lines misses a line that another thread maps while a store waits.
- **An attempt at the third:** in `Frame`, a scatter stored in place wherever any of the line was local, and opened its log to only one remote line at a time. The reproducer went from 748 wrong pages of 1,024 to none, in three runs.
  64 million random stores to 256 MB, in 64 MiB, then took 5.6 to 6.8 s in place of 1.7 to 2.0 s (three runs each, on a busy machine). It was not kept, for two reasons that are known by reading:
  - It could give the program itself a wrong answer. If another thread maps a line while a store to it is logged, a later store in place is overwritten when the log drains. To drain first would cost a round trip for most such stores.
  - It mends one buffer. Combining, streams and gathers also hold stores to mapped lines, and a line that another thread maps still shows old values.
- **The first cure was then built,** since it mends every later stop. A loop that buffers stores [looks for a debugger](../../crates/sections/src/buffer_policy.rs) when it begins, and at its reports, at most every 50 ms. The test is
  `a_loop_that_runs_after_gdb_has_attached…`, which saw 168 wrong pages without it. The job then buffers no more, even after gdb has gone. The reproducer now shows the stop that is left.
- **What is left to try:** a line with buffered stores must be unmapped first, and must not be mapped until they have drained. Every fault would then wait for other threads' buffers, and those threads may be asleep.
  So each kind of buffer would first need a way for another thread to drain it, as only the scatter's log has. That has not been built, and nothing shows it to be impossible.

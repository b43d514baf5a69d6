# A child that could not start our threads ended its job

**Status:** mended in part.

- **Found by:** reading; it had been written off as a limit.
- **How it showed:** under `ulimit -u`, with room for 30 more tasks, eight small children ended their job with status 78.
- **Cause:** a start takes some 40 threads, and cannot be undone half way.
- **Fix:** a child first starts 64 [placeholders](../../crates/runtime/src/state/placeholders.rs), which have no stack, and stays local if it cannot. One ends whenever a real thread finds no place.
- **Rejected on paper:** reading the limits, as no call counts a user's tasks, and siblings race. A probe that ends at once has the same race.
- **Test:** `a_child_that_has_no_room_for_our_threads_stays_local` in `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** a hundred steps of `true` took 2.5 and 2.8 s of system time, against 1.9 and 2.1 s, on an overloaded machine. The wall times were all noise.
- **What is left:** our threads, and the placeholders for a moment, take places that the program may want.

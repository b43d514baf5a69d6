# A fork ended the job if another thread took every free descriptor

**Status:** mended.

- **Found by:** reading.
- **How it showed:** status 78 at a `fork`, with the limit on open files used up, while a thread called `dup` in a loop.
- **Cause:** the fork closed its spare descriptors to make room for the child's connection, and the other thread got their numbers.
- **Fix:** the gatekeeper puts the connection [onto the spare numbers](../../crates/runtime/src/fork/spares.rs), and `dup3` makes them spares again. They are never free in the parent.
  A process without our threads has no such courier, and closes them as before. It has one thread, unless it had to stay local.
- **Test:** `a_fork_loses_no_descriptor_to_another_thread` in `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a test from outside broke the first fix twice. Under a lower soft limit the `dup3` failed, so the spares were lost one by one. And a thread's `closefrom` closed a new number before it was marked as ours. Every fork now uses the spares, and the test has both cases.

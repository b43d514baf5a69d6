# A forked child's runtime overwrote the stacks of its parent's other threads

**Status:** mended.

- **Found by:** a test from outside, as one crash in `fork/streams.rs`. It was put down to that test's own `dprintf` beside a `fork`.
- **How it showed:** a process forks while another thread is inside `dprintf`. The child uses much memory, and then crashes at its next `fork` or in `exit`. Without Farside it does neither.
- **Cause:** glibc 2.36 links `dprintf`'s stream, which is on the caller's stack, into the list of all streams. In a child it hands the other threads' stacks to new threads.
  So a program is safe until its child starts a thread, and crashes without Farside too if it does. But a child that became a worker started threads of ours, and some of those took such stacks.
  Any other pointer into another thread's stack was as unsafe, and could give a wrong answer.
- **Fix:** once an ancestor has had threads of the program's, all of ours [bring their own stacks](../../crates/runtime/src/threads/pthread.rs), as the first ones always did.
- **Not chosen:** to unlink such streams in the child. It would mend this one pointer only.
- **Test:** `pools.rs`: `no_thread_of_ours_runs_on_a_stack_that_a_child_has_inherited`; its program was seen to fail without the fix, by the crash.
- **Cost:** a worker of a threaded parent maps a few more stacks of 2 MiB, of which it touches a few pages. They are never freed, but the number of our threads is bounded. Not measured.

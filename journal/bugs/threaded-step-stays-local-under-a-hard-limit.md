# Under a hard `ulimit -v`, a step that started its threads first stayed local

**Status:** mended, but for very many stacks. That is `tests/bugs/steps-stacks-take-its-caches-addresses`.

- **Found by:** a test from outside.
- **How it showed:** under 8 GB, a script's step started 16 threads and then filled 600 MiB, all of which stayed local in a budget of 200. With 48 threads, `pthread_create` and `malloc` failed. As a job's first process it was right.
- **Cause:** a small step's blocks are glibc's, which reserves an arena of 64 MiB for each thread that allocates. Those took the addresses that the step's cache would need.
- **Fix:** a step that adopts the job's hard `-v` [limits glibc's arenas](../../crates/runtime/src/c_library/arenas.rs) to a 32nd of it: three under 8 GB, and thirty under 64 GB. A `MALLOC_ARENA_MAX` of the user's stands.
  A fixed two, as the agent has, was not chosen: it would slow threaded steps under large limits, where nothing was wrong.
- **Test:** `a_step_that_starts_its_threads_first_has_far_memory_under_a_hard_limit`.
- **Cost:** nothing without a hard `-v`. Under one, a small step's threads share arenas, and may wait for each other's `malloc`. That was not measured.
- **What is left:** a small step's stacks can take the same addresses, if they need more than [their eighth](hard-limit-leaves-threads-and-files-an-eighth.md). 120 threads do under 8 GB.
  The step could start its runtime before such a thread. That was not tried: `pthread_create` would be a new place for that start, and threaded steps that stay small would pay for it.

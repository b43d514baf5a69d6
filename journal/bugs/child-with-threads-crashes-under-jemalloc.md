# A forked child that ended a few threads crashed under jemalloc or tcmalloc

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `SIGSEGV` in `pthread_join`, or "attempt to free invalid pointer". Found in an attack on
  [the runtime's own allocator](mimalloc-program-deadlocks.md), which brought it in.
- **Cause:** the runtime's first threads have a block from the local heap, and so never end. But in a child glibc caches their stacks,
  and later gives those blocks to the program's `free`. The rule: a block returns to the allocator that it came from.
- **Fix:** those threads [are given their stacks](../../crates/runtime/src/threads/pthread.rs), and glibc forgets such threads at a fork.
- **Test:** `allocators.rs`: `a_child_gives_no_block_of_our_threads_to_the_programs_allocator`; its program was seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer ran 300 living children under jemalloc, tcmalloc, mimalloc and TBB's proxy, with a limit of 512 open files so that
  the runtime started threads late. Six children and their own children each started and joined 120 threads. Found nothing.

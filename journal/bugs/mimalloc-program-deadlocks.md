# A program with mimalloc or TBB's proxy deadlocked

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** every thread slept, within a second.
- **Cause:** the runtime allocated by `__libc_malloc`, which those libraries define too. The rule: nothing that serves a fault
  depends on a symbol that the program can replace.
- **Fix:** a job has [an allocator of its own](../../crates/runtime/src/state/local_heap.rs): `dlmalloc` over plain system calls. The
  job's start no longer wakes the program's allocator, whose first mapping would be local. A mapping whose size is a power of two
  is aligned to that, as mimalloc wants.
- **Test:** `allocators.rs`: `mimalloc` and `the_proxy_of_tbb`, linked and preloaded; seen to fail without the fix.
- **Cost:** each block takes a lock, and one of 128 KiB or more is mapped anew. A tuned `rollup` (512 MiB in 96, four threads)
  took a median of 1.8 s in seven runs, against 1.7 s before, on a busy machine where runs varied from 1.5 to 3.0 s.
- **Attempts to break it:** A second engineer preloaded jemalloc, mimalloc and tcmalloc into Perl, Ruby, Node, Redis, pandas,
  SQLite, bash and git, and into C programs that fork, cancel threads and exit while busy. Found [a crash in a forked
  child](child-with-threads-crashes-under-jemalloc.md), now mended. The budget was not measured.

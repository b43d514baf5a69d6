# A program with tcmalloc got no far memory

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** it peaked at 247 MiB in a budget of 64.
- **Cause:** tcmalloc grows by `sbrk`, and maps by `syscall`. The rule: an allocator's memory is far by whichever of the C
  library's functions it asks.
- **Fix:** the program's [break](../../crates/runtime/src/system_calls/program_break.rs) lies in a far reservation, and `syscall(SYS_mmap)`
  does what `mmap` does.
- **Test:** `allocators.rs`: `tcmalloc` and `the_break_is_far`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **What is left:** `brk` as a raw system call, and `mmap` by a bare instruction, still give local memory.
- **Attempts to break it:** A second engineer preloaded jemalloc, mimalloc and tcmalloc into Perl, Ruby, Node, Redis, pandas,
  SQLite, bash and git, and into C programs that fork, cancel threads and exit while busy. Found [a crash in a forked
  child](child-with-threads-crashes-under-jemalloc.md), now mended. The budget was not measured.

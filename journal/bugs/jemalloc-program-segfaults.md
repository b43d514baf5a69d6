# A program linked with `-ljemalloc` gave one allocator's blocks to another

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `malloc_usable_size`, `sdallocx` and `free` crashed; Redis did in every BGSAVE.
- **Cause:** the runtime replaced only a part of jemalloc's interface. The rule: a block returns to the allocator that it came
  from. Our `reallocarray` broke it too, under an allocator in the executable.
- **Fix:** the runtime [replaces glibc's allocator and no other](../../crates/runtime/src/allocation/allocators.rs). If a later library
  defines a name, the call is passed on to it, and its memory is far by `mmap`. Local blocks are told by their address.
  `reallocarray` is glibc's again, which calls whichever `realloc` is first.
- **Test:** `allocators.rs`: `jemalloc` and `jemalloc_in_the_executable`; seen to fail without the fix.
- **Cost:** a tuned program whose `malloc` is another shared library's runs its original loops, by page faults. The pass takes
  `malloc` and `free` for the runtime's, and such an allocator would use blocks behind a loop's buffers. Not measured.
- **Attempts to break it:** A second engineer preloaded jemalloc, mimalloc and tcmalloc into Perl, Ruby, Node, Redis, pandas,
  SQLite, bash and git, and into C programs that fork, cancel threads and exit while busy. Found [a crash in a forked
  child](child-with-threads-crashes-under-jemalloc.md), now mended. The budget was not measured.

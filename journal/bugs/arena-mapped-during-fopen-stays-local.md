# An arena that the program's allocator mapped during `fopen` stayed local, and no sync saved it

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a program with a static mimalloc began with `fopen`. All its blocks were local, and its sync returned 0 with 16 KiB written.
- **Cause:** during `fopen` the thread counts as inside the runtime, so that the `FILE` is local. The allocator's `mmap` was then taken for the runtime's own.
- **Fix:** a mapping of heap ends that state. A far `FILE` was already provided for.
- **Test:** `an_arena_that_an_allocator_maps_during_fopen_is_saved` in `tests/e2e/tests/memory/callers.rs`; seen to fail without the fix.
- **Cost:** none.

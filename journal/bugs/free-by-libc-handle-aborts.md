# `free` through a handle on the C library, or under `RTLD_DEEPBIND`, aborted the job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `free(): invalid pointer`, at the first call.
- **Cause:** the runtime only came first in the order of symbols. The rule: every route to a function arrives at its stand-in.
- **Fix:** a job [rewrites the C library's table of symbols](../../crates/runtime/src/c_library/symbols/mod.rs) in its own memory, for every
  function that has a stand-in, and exports the `__libc_` names of the allocator.
- **Test:** `allocators.rs`: `a_handle_on_the_c_library_and_a_deep_binding_reach_the_runtime`; seen to fail without the fix.
- **Cost:** a few private pages. `dladdr` no longer names the C library's own versions of those functions.
- **What is left:** a second copy of the C library, from `dlmopen`, has a local heap.
- **Attempts to break it:** A second engineer ran PHP, opened SQLite with `RTLD_DEEPBIND` in two threads beside forks, and tried
  `dlvsym`, `dlmopen`, `LD_BIND_NOT` and glibc's debugging allocator. Found that the old name `cfree` still aborted; it is rewritten
  too now, and is in the same test.

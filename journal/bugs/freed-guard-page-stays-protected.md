# A guard page outlasted its block in the local pool

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the next `calloc` died of `SIGSEGV`, only in a large budget.
- **Cause:** protections were undone through the cache, which knows only far addresses. The rule: a freed block is plain, wherever
  it lies.
- **Fix:** the runtime [notes](../../crates/runtime/src/state/pool.rs) protections, locks and fixed mappings in the pool, and maps freed
  pages near them anew.
- **Test:** `stand_ins.rs`: `a_guard_page_in_the_local_pool_goes_with_its_block`; seen to fail without the fix.
- **Cost:** two system calls for each large block that is freed within 2 MiB of such a page; not measured.
- **Attempts to break it:** a second engineer gave mappings of 256 KiB to 16 MiB a guard by a bare instruction, a lock,
  `MADV_DONTFORK` or `PROT_READ`, unmapped them, and used `calloc` and `fork`, in 64 MiB and in 4 GiB; found nothing. Guards in
  blocks from `malloc` were not tried.

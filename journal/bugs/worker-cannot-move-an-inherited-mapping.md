# A forked worker could not move an inherited mapping onto one of its own

**Status:** mended.

- **Found by:** seed 7002 of `heap_fuzz`, and a test from outside.
- **How it showed:** `mremap` with `MREMAP_FIXED` failed with `EINVAL` between the two heaps. A mapping that a child had made local, by growing it, could be moved onto far memory, but then not again.
- **Cause:** each call went either to the kernel, for inherited memory, or to the cache. One that named both was refused. A local mapping was laid over far memory as a file would be, for good.
- **Fix:** a child's inherited or local heap is copied into the target, and so becomes far. The other way, the target is made a local mapping first.
- **Test:** `a_worker_moves_mappings…` in `workers.rs`, `seed_7002` in `heap_fuzz.rs`, and `forked_descendants_change…` in `mappings.rs`, which has its default options back; seen to fail without the fix.
- **Cost:** such a move copies its bytes.

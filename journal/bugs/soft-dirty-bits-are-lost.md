# Eviction hid writes from a collector that uses soft-dirty bits

**Status:** open, but no longer silent: the job ends with status 78.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** by reading. Boehm's collector uses those bits in its incremental mode. The test machine's kernel has none.
- **Cause:** the bit is in the page's table entry, which eviction takes away, and no call sets it again. The rule: eviction changes nothing that a program can rely on.
- **Fix:** each eviction [looks](../../crates/runtime/src/soft_dirty.rs) whether the process's bits have been cleared, which is how tracking begins. If so it ends the job, with advice.
- **Test:** `soft-dirty-bits-end-the-job` in `tests/bugs`, which no kernel at hand can run. **The refusal has never been run.** Without such bits the code does nothing.
- **Cost:** one read of `/proc/self/pagemap` for each eviction, on kernels with those bits; not measured.
- **Attempts to break it:** a tester's notes: only read, as the kernel at hand has no such bits. A tool that clears them from outside, as for a checkpoint, would end the
  job too.

# A job could not map addresses that it had just unmapped

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** `MAP_FIXED` and `MREMAP_FIXED` failed with `ENOMEM`, and `MAP_FIXED_NOREPLACE` with `EEXIST`. So did `stress-ng --mremap`, also for growing a locked mapping.
- **Cause:** freed addresses went back to `malloc` at once, so the runtime refused all that the program did not hold.
- **Fix:** they stay in [the mappings' own areas](unmapped-far-pages-keep-their-bytes.md). Those calls, `shmat` and a hint take what is free. A locked mapping grows by a copy, and the kernel moves a file's.
- **Test:** `freed_addresses` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix. Beside it is `locked_growth`, and `runtimes.rs` has stress-ng.
- **Cost:** none.

# An unmapped far page still passes for mapped

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** after `munmap` of one page, `msync`, `mincore` and `write` succeed on it, and an access does not fault.
- **Cause:** the kernel is not told: the far range is one mapping, and a small mapping's pages go back to an arena that `malloc` uses too.
- **Fix:** mappings have [areas of their own](../../crates/heap/src/areas.rs), which `malloc` never uses; small ones share a *yard*. What is unmapped is protected until it is mapped again,
  and the gate answers `msync` and `mincore` there. The last 16 empty areas stay, until a large mapping could take their addresses, as it might on Linux.
- **Test:** `holes` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
- **Cost:** an `mprotect` for each `munmap`, and another when the addresses are used again. Tuned loops do not prefetch in the 2 MiB around a hole.
- **What is left:** to `msync` and `mincore` in a forked child, a hole that its parent has made passes for mapped. An access faults.

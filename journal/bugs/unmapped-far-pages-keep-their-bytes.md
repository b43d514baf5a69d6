# An unmapped far page still passes for mapped

**Status:** mended, but for many holes before Linux 6.13.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** after `munmap` of one page, `msync`, `mincore` and `write` succeed on it, and an access does not fault.
- **Cause:** the kernel is not told: the far range is one mapping, and a small mapping's pages go back to an arena that `malloc` uses too.
- **Fix:** mappings have [areas of their own](../../crates/heap/src/areas.rs), which `malloc` never uses; small ones share a *yard*. What is unmapped is protected until it is mapped again,
  and the gate answers `msync` and `mincore` there. The last 16 empty areas stay, until a large mapping could take their addresses, as it might on Linux.
- **Test:** `holes` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
- **Cost:** an `mprotect` for each `munmap`, and another when the addresses are used again. Tuned loops do not prefetch in the 2 MiB around a hole.
  Mapping 1 MiB, touching it and unmapping it took 92 µs against 17 (one run each, on a crowded machine).
- **A bug of the fix:** a test from outside used up `vm.max_map_count` with 39,000 holes. Only 2,048 are now protected. The test is `many_holes`.
- **Further holes did not fault.** They now get [the kernel's guard markers](../../crates/cache/src/restrictions/mod.rs), which take no mapping. To the cache they are hidden pages that hold zeros.
  The test is `each_of_many_holes_faults`, seen to fail without the fix. Not taken: real holes, on which the cache's moves and copies fail; and ceding such lines, which would break the budget.
- **To a forked child's `msync`, `mincore`, `mprotect` and `madvise`, its parent's holes passed for mapped.** A child now [unmaps them](../../crates/runtime/src/withheld.rs) before `fork` returns, so the kernel answers every call.
  The test is `holes`, seen to fail without the fix. If the child is served, each hole costs its fork a message to the guardian: 8,000 took about a second on an overloaded machine.
- **What is left:** Linux before 6.13 has no markers, so there an access to a further hole does not fault. The only other fence takes a mapping, and then programs fail that run without Farside.

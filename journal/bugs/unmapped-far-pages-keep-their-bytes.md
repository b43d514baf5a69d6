# An unmapped far page still passes for mapped

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** after `munmap` of one page, `msync`, `mincore` and `write` succeed on it, and an access does not fault.
- **Cause:** the kernel is not told: the far range is one mapping, and a small mapping's pages go back to an arena that `malloc` uses too.
- **Fix:** mappings have [areas of their own](../../crates/heap/src/areas.rs), which `malloc` never uses; small ones share a *yard*. What is unmapped is protected until it is mapped again,
  and the gate answers `msync` and `mincore` there. The last 16 empty areas stay, until a large mapping could take their addresses, as it might on Linux.
- **Test:** `holes` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
- **Cost:** an `mprotect` for each `munmap`, and another when the addresses are used again. Tuned loops do not prefetch in the 2 MiB around a hole.
  Mapping 1 MiB, touching it and unmapping it took 92 µs against 17 (one run each, on a crowded machine).
- **A bug of the fix:** a test from outside used up `vm.max_map_count` with 39,000 holes. Only 2,048 are now protected. The test is `many_holes`.
- **Further holes did not fault.** They first got the kernel's guard markers, which take no mapping, but need Linux 6.13. See below.
  The test is `each_of_many_holes_faults`, seen to fail without the fix. Not taken: real holes, on which the cache's moves and copies fail; and ceding such lines, which would break the budget.
- **To a forked child's `msync`, `mincore`, `mprotect` and `madvise`, its parent's holes passed for mapped.** A child now [unmaps them](../../crates/runtime/src/state/withheld.rs) before `fork` returns, so the kernel answers every call.
  The test is `holes`, seen to fail without the fix. If the child is served, each hole costs its fork a message to the guardian: 8,000 took about a second on an overloaded machine.

## Many holes on every kernel

Before Linux 6.13, about 950 of 3,000 holes could be read. This page used to say that any other fence takes a mapping. That was wrong: `UFFDIO_POISON` (Linux 6.6) takes none, and nor does a page that is simply missing.

The markers were unsound on later kernels too, by reading. The cache counted on `UFFDIO_COPY` to skip a marked page when it mapped a line again. Until late 2025 that call overwrote any marker.

| Fence | Kernels | Signal | Outcome |
|---|---|---|---|
| `MADV_GUARD_INSTALL` | 6.13 | `SIGSEGV` | Deleted |
| `UFFDIO_POISON` | all | `SIGBUS` | Probed on 7.3. A program that handles `SIGSEGV` would die of the other signal. `UFFDIO_COPY` overwrote the poison, and `MADV_DONTNEED` removed it, so the cache would have to leave such pages out and renew it at a fault anyway |
| A real `munmap` | all | `SIGSEGV` | Not tried. The kernel would then put there any local mapping that suggests the address, unknown to the cache, which would later drop its pages |
| **Keep the page missing, and protect it when it faults** | all | `SIGSEGV` | Chosen |

- **Fix:** nothing maps [such a page](../../crates/cache/src/restrictions/missing.rs). Its fault's handler gives it `PROT_NONE` and wakes the thread, which then gets the signal or `EFAULT`. The latest 96 stay protected.
  A line that is ceded to the kernel raises no faults, so its holes are protected for good first.
- **Test:** `many_holes_fault_on_a_kernel_without_guard_markers`, which was an expected failure. It now also checks the signal and its address, after an eviction and beside a locked page. Without the fix it counted 3,810 readable holes in four rounds.
  Debian's 6.12.107, under qemu's emulation, gave that count too, and 0 with the fix.
- **Cost:** the first such hole ends [pass-through](../../crates/cache/src/lines/passthrough.rs), since the kernel would fill it. A line that has one arrives by a copy, as it did with markers.

**Attempts to break the fences of many holes.** Four to eight threads unmapped, mapped, touched, locked, protected and moved single pages among 5,400 to 8,000 holes, in 128 MiB under a budget of 96, and checked each against a model.
That was done beside forks and syncs, in a worker, and by bare instructions under a timer and `SIGSTOP`. Some 200,000 operations in ten runs gave no wrong byte and no readable hole.
A bare `mmap` with `MAP_FIXED_NOREPLACE` into a hole fails with `EEXIST`, as it did at 902e5cdf. The C library's succeeds.

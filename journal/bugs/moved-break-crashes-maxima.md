# Maxima aborted at its start

**Status:** mended, but its heap does not page.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** `The assertion !mbrk(v) failed`, with status 134.
- **Cause:** GNU Common Lisp's heap must go on from its data, and a job's break is in far memory.
- **Fix:** a program keeps the kernel's break if it names that in `brk`, or if Linux would give it one that is known when it is linked. Maxima then ran, and failed at its exit:
  our first allocations, by glibc, had moved the break, so its `malloc` gave out blocks that its heap later took too. Those now come from a static buffer.
- **Test:** `a_heap_may_go_on_from_the_programs_data` in `advice.rs`, seen to fail without the fix; and Maxima itself in `runtimes.rs`.
- **Cost:** such a heap is local: far memory has its own addresses. So is that of a `-no-pie` executable with an allocator on `sbrk`, under a debugger or `setarch -R`.
- **Not taken:** changing breaks at the first request for a low address. The Lisp first probes only above `sbrk(0)`, and sizes its heap by that.
  Nor a second pager for dictated addresses, with a far mapping as its swap; that was considered, and not built. Forks, syncs, core dumps and `/proc` would each need their own care again, or would read zeros.
- **The soak's real programs** have passed whole, as first processes and as steps. Open MPI wrote 3.8 GiB to the lenders, Julia 2.2, SBCL 0.8 and Maxima nothing; the test now demands paging of the first three.
  Of stress-ng's fourteen cases, `vm`, `mremap`, `malloc` and `memrate` paged in that run. In an earlier one the machine was short of memory, the lenders shrank, and Open MPI and Julia were refused their allocations.
- **Why adoption does not serve such a heap,** by reading: a line's number is its offset in the far range, as are its places in a child's window and in a snapshot. The gate's filter, which cannot be changed once set, stops only calls on that range. So a bare `munmap` of an evicted low page would go unseen. Nothing was built.

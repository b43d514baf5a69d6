# In a container, what a worker wrote over inherited memory stayed local

**Status:** mended, unless the kernel has a network file system loaded or the program has set a filter of its own.

- **Found by:** the author of [another fix](workers-discarded-pages-come-back.md).
- **How it showed:** where `mbind` is forbidden, as in Docker, a worker kept 160 MiB in a budget of 96. The job said so.
- **Cause:** a line of the window is [adopted](../workers-adopt-inherited-lines.md) by replacing it with a copy, so no device may be writing to it. Only `mbind` could show that:
  the kernel neither moves nor collapses the private pages of a file's mapping.
- **Fix:** a fork copies a pinned page at once, and shares all others. So the worker [forks a probe](../../crates/runtime/src/mappings/pins.rs) that gets only this line of far memory, and looks in `pagemap` for a page that is still not shared.
  That is the test by which `UFFDIO_MOVE` refuses a page, so it proves as much as an ordinary eviction does. The probe sends no signal, `wait` ignores it, and it holds none of the program's files. An exit or `exec` waits for it.
- **Not taken:** guessing from open files or from `/proc/PID/syscall`, which cannot tell a running thread from one in a direct read. Nor doing without the window, as a child would then keep all that it reads.
- **Test:** `a_worker_adopts_its_lines_where_mbind_is_forbidden` in `pools.rs`, whose program never became small without the fix. `a_worker_keeps_memory_that_the_kernel_has_pinned` lost its read when the probe was made to find nothing.
- **Cost:** a fork for each adopted line, after which the worker's local pages fault once more. The probes' time and size count in its `RUSAGE_CHILDREN`.
  If the worker is killed just then, its probe is an orphan for an instant, which a subreaper or a container's first process can meet in `wait`.
- **What is left:** NFS and its like hold pages without a pin, which no fork shows. [An expected failure](../../tests/bugs/workers-adopt-nothing-beside-nfs/run) has that case. A program's own filter might kill at the fork, so none is made under one.

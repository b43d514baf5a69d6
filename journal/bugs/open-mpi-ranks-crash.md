# Open MPI's ranks crashed

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** every rank died by `SIGTRAP` or `SIGSEGV`.
- **Cause:** Open MPI writes a jump of 13 bytes over `mmap` and its kin. Our exports lay 12 bytes apart.
- **Fix:** each has 32 bytes. Reading showed that this alone would have been worse than the crash: the cache's own `madvise` would go through the hook, and come back as the program's.
  So the linker sends our calls to a second copy. `free` and `realloc` of a large far block call a hooked `munmap`, as glibc's would, so that a cache of registered memory forgets it.
- **Test:** `hooks_on_mmap_and_its_kin…` in `advice.rs`, seen to fail without the fix; and Open MPI itself in `runtimes.rs`. Versions 4.1.4 and 5.0.11 give their plain result.
- **Cost:** none.

## Small blocks

A hook heard nothing of freed blocks of up to 32 KiB, nor of a small step's, which are glibc's. Their pages can be replaced all the same, and a network card would then use the old ones.
No card was at hand. So a test keeps such a cache of registered pages, and looks whether one has become zeros when `malloc` hands it out again. In a script's step, it found 660 such pages among blocks of 12 KiB, and 15 among blocks of 256 KiB.

That test also found a worse bug. If a hook ends in a jump to `syscall`, its `munmap` returns into the runtime, and so passed for the runtime's own. The kernel then unmapped the block, and the job crashed or ended with status 78.

- **Fix:** [the hook](../../crates/runtime/src/c_library/hooks.rs) is given an address one byte below a page. Its cache forgets the range, and its `munmap` fails, by whatever route.
  Pages that the heap gives up are listed, and reported before the next block that comes from no thread's cache. For glibc's blocks, one with a mapping of its own is reported, and glibc is told not to trim its heap.
- **Test:** `a_hook_on_munmap_hears_of_replaced_pages_before_malloc_reuses_them` in `advice.rs`, seen to fail without the fix.
- **Cost:** none on a job's fast paths. Under a hook, the page below a range is forgotten too, and is registered again when it is next used.

| Not taken | Why |
|---|---|
| Reporting every `free` | Each would cost a system call, and would make the library forget the neighbours' pages again and again |
| Calling the hook as the pages are dropped | The heap holds its locks then, and a hook may allocate |
| Never dropping an arena's pages under a hook | An MPI job would never give back the lenders' memory of its small blocks |

## Attempts to break it

| Attempt | What happened | Fix |
|---|---|---|
| A thread allocates and frees 160 MiB, outside a job | glibc unmaps a thread's later heaps of 64 MiB whatever it is told: 3,074 stale pages | Each `free` in such a heap is reported. That costs a system call, but only under a hook, and beyond a thread's first 64 MiB |
| The program sets `M_TRIM_THRESHOLD` after its first `free` | glibc trimmed again: 660 stale pages in a step | The threshold is set again after each `mallopt` |
| The hook allocates and frees 40,000 bytes | It was called for its own block, until the stack or the lenders were full | It is not called while it runs for a report |

The tests are `a_hook_on_munmap_hears_of_the_heaps_that_glibc_gives_back` and `a_hook_on_munmap_may_allocate_and_free`. Each case was seen to fail without its fix.
Hooks that allocate 64 or 12,000 bytes were right in four threads, over 15,000 calls each. A hook that takes a lock which is also held around `malloc` hangs, as it does under glibc alone.

**Heaps of another size.** Under `glibc.malloc.hugetlb=2` a heap has 8 MiB, even on a machine without huge pages. A later one that lay within 64 MiB behind a first one passed for that: 386 stale pages.
It took a test that steers both heaps, as the kernel usually puts the later one below. A block now counts as a first heap's only within the size that this heap's header gives.
Reading the tunable instead would have needed the size of the machine's huge pages too. The test is `a_hook_on_munmap_hears_of_a_small_heap_just_behind_a_threads_first`; its program failed before.

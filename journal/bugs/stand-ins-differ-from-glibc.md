# Several stand-ins treated bad arguments otherwise than the C library

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a program that makes about 1,000 calls to the stand-ins, in a constructor, `main`, a thread, a handler and a forked child, printed other results, or crashed.
- **Cause:** `clone` of a null function and `exec` with a bad pointer crashed. `mmap` with `MAP_FIXED` took a misaligned offset, and wiped the page. `mprotect` refused
  `PROT_SEM`. `munmap`, `madvise`, `mremap` and `setrlimit` gave the wrong `errno` for absurd sizes. `dup2` and `dup3` copied the runtime's descriptors.
  The rule: a stand-in gives the result, `errno`, `dlerror`, signal mask and cancellation of the function that it replaces.
- **Fix:** each as the kernel or glibc does it.
- **What still differs:** the refusals of [the limits](../../docs/reference/limits.md); `mallinfo` and its kin, which describe only glibc's unused allocator; and, with core dumps
  enabled, the flags of a default action. `dup` and `fcntl` have no stand-in, and so still see the runtime's descriptors.
- **Test:** `every_stand_in_gives_the_c_librarys_results` in `tests/e2e/tests/memory/stand_ins.rs`; seen to fail without the fix.
- **Cost:** a job's `exec` makes two more system calls for each variable of its environment; not measured.
- **Attempts to break it:** a tester's notes: CPython 3.11's test_os, posix, resource, mmap, fork1, wait4, pty, fcntl, faulthandler, signal, subprocess and threading, in
  a job with an evicted heap. All pass, but for one of test_threading that also fails outside a job.

# Open MPI's ranks crashed

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** every rank died by `SIGTRAP` or `SIGSEGV`.
- **Cause:** Open MPI writes a jump of 13 bytes over `mmap` and its kin. Our exports lay 12 bytes apart.
- **Fix:** each has 32 bytes. Reading showed that this alone would have been worse than the crash: the cache's own `madvise` would go through the hook, and come back as the program's.
  So the linker sends our calls to a second copy. `free` and `realloc` of a large far block call a hooked `munmap`, as glibc's would, so that a cache of registered memory forgets it.
- **Test:** `hooks_on_mmap_and_its_kin…` in `advice.rs`, seen to fail without the fix; and Open MPI itself in `runtimes.rs`. Versions 4.1.4 and 5.0.11 give their plain result.
- **Cost:** none.
- **What is left,** by reading: a hook hears nothing of freed blocks of up to 32 KiB, or of a small step's, which are glibc's. No network card was at hand to try that.

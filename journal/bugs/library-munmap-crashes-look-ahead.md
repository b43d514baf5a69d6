# Look-ahead read a hole that a shared library's own `munmap` instruction had made

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a tuned gather died of `SIGSEGV` on a page of a global array that the program never touched again.
- **Cause:** the gate stopped a local `munmap` only if it came from the executable. The rule: look-ahead hears of every hole in
  the globals and stacks that it reads directly.
- **Fix:** the gate stops `munmap` and `mremap` from any instruction but the C library's own, whose functions have stand-ins. A
  handle on that library [reaches those too](free-by-libc-handle-aborts.md). This is still a list: a hole goes unheard if a second
  copy of the C library makes it. To survive the fault would need a handler on threads that block `SIGSEGV`, and to read only
  copies would cost a system call for each variable in each batch.
- **Test:** the cases `library_holes` and `by_libc_handle` in `tests/e2e/tests/memory/mappings.rs`; seen to crash without the fix.
- **Cost:** such a call from a library now takes tens of microseconds; not measured.
- **Attempts to break it:** a second engineer had a library from `dlopen` make a hole in a gather's global indices by its own
  `munmap`, shrinking and moving `mremap`, `mprotect`, `MAP_FIXED` and `MADV_GUARD_INSTALL`; found nothing.

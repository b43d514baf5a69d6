# A confined child dies at a call that its filter allows

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** a forked child with a seccomp filter was killed at calls on inherited memory, such as `munmap`.
- **Cause:** the runtime blocks signals round each such call, and the filter forbids `rt_sigprocmask`. 1a2f8d8f does so too.
- **Fix:** none has been tried.
- **Test:** `tests/bugs/confined-child-dies-at-munmap`.
- **Cost:** none.

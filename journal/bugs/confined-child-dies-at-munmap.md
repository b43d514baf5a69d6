# A confined child dies at a call that its filter allows

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** a forked child with a seccomp filter was killed at calls on inherited memory, such as `munmap`.
- **Cause:** by reading, the runtime makes further calls on the child's thread, [as it did for one advice](childs-huge-page-advice-trips-its-filter.md).
- **Fix:** none has been tried.
- **Test:** `tests/bugs/confined-child-dies-at-munmap`.
- **Cost:** none.

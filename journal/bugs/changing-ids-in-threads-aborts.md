# Changing ids in two threads, or under a seccomp filter, ended a job

**Status:** mended.

- **How it showed:** `SIGABRT` if two threads called `seteuid` and `setegid`, or if a thread had dropped its own capabilities before; `SIGSYS` under a filter that kills at `capset` or `prctl`.
- **Found by:** an attack on [an earlier fix](dropping-privileges-with-capabilities-aborts.md).
- **Cause:** the runtime's threads took the capabilities that the caller had before glibc's lock; gave up permitted ones for good; and made calls that no filter was tried on.
- **Fix:** [one lock](../../crates/runtime/src/threads/ids.rs) covers the whole call. Permitted capabilities are given up only with the program's last thread. Under a filter
  that forbids the calls, our threads keep their own.
- **Test:** `process.rs`: `changing_ids_in_two_threads`, `changing_user_after_a_thread_without_capabilities` and `changing_user_under_a_filter`; seen to fail without the fix, as root.
- **Cost:** a job that inherits a seccomp filter tries five more calls at its start, each in a child.
- **What is left:** a program that both changes its capabilities and sets such a filter is aborted at its next change of id.
- **Attempts to break it:** a tester's notes: `setegid` in three threads, in a timer's handler and beside forks; cancelled callers; `initgroups` with odd users and
  groups, against stock; the first reproducer. All held.

# A local child's sync failed on a healthy cluster, and a library's returned 0

**Status:** mended in part. A sync still fails with `ENOTSUP` in a program that was told to be local or that a local step has started, under the child's own seccomp filter, for another user, and in another namespace of processes or network.

- **Found by:** reading, and a test from outside.
- **How it showed:** `ENOTSUP` after `_Fork` or `chroot`, in the fifth generation, or under a low limit on open files. In a step without the runtime, a shared library's `farside_sync` returned 0 with nothing saved.
- **Cause:** only a process with a runtime of its own could reach the lenders. The library's stub did not ask whether it was in a job. Python's and Rust's did, but took an `EINTR` for a no.
- **Fix:** such a child sends its heap to the job's agent, which writes it to a heap of its own, under the job's quota, and keeps it until the child ends. That takes no thread in the child, and no `/proc`. The stub asks, and all three allow for `EINTR`.
- **Test:** `syncs.rs`: `children_that_cannot_start_a_runtime…` and `a_librarys_sync_fails…`. The `EINTR` has none.
- **Cost:** each such sync sends all of the child's local heap, and the agent holds it on the way.

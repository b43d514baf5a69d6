# A local child's sync failed on a healthy cluster, and a library's returned 0

**Status:** mended, as far as the kernel lets one process of a job reach another.

- **Found by:** reading, and a test from outside.
- **How it showed:** `ENOTSUP` after `_Fork` or `chroot`, in the fifth generation, or under a low limit on open files. In a step without the runtime, a shared library's `farside_sync` returned 0 with nothing saved.
- **Cause:** only a process with a runtime of its own could reach the lenders. The library's stub did not ask whether it was in a job. Python's and Rust's did, but took an `EINTR` for a no.
- **Fix:** such a child sends its heap to the job's agent, which writes it to a heap of its own, under the job's quota, and keeps it until the child ends. That takes no thread in the child, and no `/proc`. The stub asks, and all three allow for `EINTR`.
- **Test:** `syncs.rs`: `children_that_cannot_start_a_runtime…` and `a_librarys_sync_fails…`. The `EINTR` has none.
- **Cost:** each such sync sends all of the child's local heap, and the agent holds it on the way.

## Those that cannot reach the agent

- **How it showed:** still `ENOTSUP` in a program that was told to be local or that a local step had started, under the child's own seccomp filter, for another user, and in another namespace.
- **Fix:** every descendant is behind the gate, so one call reaches the gatekeeper. That [reads the caller's memory](../../crates/gate/src/syncs.rs) through `/proc`, and sends it to the agent. The stubs for libraries, Rust and Python make the same call.
- **Not chosen:** giving the caller a socket to the agent. Each of the three stubs would have needed the whole protocol.
- **Test:** `syncs.rs`: `children_that_cannot_reach_the_agent…`, `a_script_that_runs_locally…` and `a_librarys_sync_succeeds…`.
- **Cost:** of a program without the runtime, all private anonymous memory is copied, stacks too. Handlers and `SIGSTOP` wait for such a sync, and at most eight run at once.
- **What cannot be:** it still fails if the child can neither call the agent nor be read by the gatekeeper, as under Yama; if its own filter kills at the request; or if its job has ended.

# As a container's first process, a job that cleans up its children ends with status 75

**Status:** open. Its reproducer is `tests/bugs/ending-its-children-ends-a-job-in-a-container`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Stock programs run as they are" (README.md). For a container's first process, the manual warns only about `SIGTERM`.

**How it shows.** Every time. The job has one child, but `psutil.Process().children(recursive=True)` lists five. Four ignore `terminate`, so the usual clean-up kills them: "the job's gatekeeper process was killed". Status 75 asks for a retry, which would end in the same way. Below another first process the job is right.

**Who meets it.** Jobs whose image's command is `farside run`, without `--init` or a shared namespace, and that end their leftover workers so. A plain `wait` for all children is right.

**Cause** (confirmed, by `ps`). `crates/supervisor/src/os/detached.rs:22`: there the go-between, gatekeeper, agent and guardian stay the job's descendants. They are hidden from `wait`, but not from `/proc`. A killed helper is not replaced (C5).

**A fix of the kind.** As a first process or a subreaper, let `farside run` stay, as a small init that forwards signals. The job and its helpers are then siblings.

**At 902e5cdf.** Shows.

# As a container's first process, a job that cleaned up its children ended with status 75

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** the job had one child, but `psutil.Process().children(recursive=True)` listed five. Four ignored `terminate`, so the usual clean-up killed them: "the job's gatekeeper process was killed".
  A subreaper met the same, and so did any job at `kill -9 -1`.
- **Cause:** every process in a container descends from its first, so the gatekeeper, the agent and the guardian do too. They were hidden from `wait`, but not from `/proc` or `kill`.
- **Fix:** all helpers are now in one session, by which [the runtime knows them](../../crates/runtime/src/system_calls/helpers.rs).
  - Where the job is a container's first process, its listings of `/proc` leave them out, and `kill` [sends them](containers-job-cannot-kill-a-listed-child.md) no `SIGKILL` or `SIGSTOP`. They block all other signals.
  - Anywhere, `kill(-1, ...)` with one of those two goes to each other process in turn.
  - A subreaper gives up that role for the moment in which the helpers are detached, so they are not its descendants at all.
  - The go-between adopts a helper whose parent is killed. A dead agent's guardian used to fall to the job, whose `wait` then saw it; that is by reading.
- **Tests:** three in `tests/e2e/tests/processes/helpers.rs`; seen to fail without the fix.
- **Cost:** two `getsid` calls for each `SIGKILL` or `SIGSTOP` that a job sends, and one for each piece of a listing of `/proc`. In a container that the job heads, one more for each process listed. None was timed.
- **What is left:** a program without the runtime, such as a static `busybox`, and a bare `kill`, still see and reach the helpers. `/proc/1/task/1/children` names the go-between, and a `wait` with `__WALL` waits for it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `farside run` stays as a small init, and the job is its child | It costs every plain container job something. The job is no longer process 1, which the kernel shields from its own signals: a script's `trap 'kill 0' EXIT` would end with 143 in place of 0. Signals and the terminal need forwarding. And `kill -9 -1` would still hit the helpers |
| A namespace of processes for the job alone | It needs `CAP_SYS_ADMIN`, and another `/proc` |
| The filter stops `kill` | A stopped call can fail with `EINTR`, and dying children send just such signals |
| **Hide them in the runtime,** as its threads are | The job's id, signals and status stay as they are |

# Any dynamically linked program can be a job, and stays one across `exec`

## The problem

Most nightly joins are Python scripts, and `farside run` refused whatever our compilers had not linked. Preloading the runtime
is easy. But the program that a user names is seldom the one that does the work: with pyenv, `python3` is a shell script that
passes through `env` and `bash` several times, each by `exec`, and starts other commands on the way.

## Options

Only the last was built; the others fell on paper.

| Option | Against it |
|---|---|
| Guess which program is "the real one", and start the job there | It needs a list of shells and wrappers. A wrong guess silently ignores the budget. |
| Leave `LD_PRELOAD` in the environment | `env -i` loses it without a word. Every child loads the runtime, which sanitizers and 32-bit programs object to. |
| Turn each `exec` into another `farside run` | A failed `exec` could no longer return its `errno`, and the new agent would fight the old one for `--metrics`. |
| Have a gate thread make the `exec` | Affinity, niceness and the signal mask belong to the calling thread, so `taskset` and `nice` would do nothing. |
| **Every program of the process is a job. The runtime takes its variables out of the environment, and puts them back in `exec`** | Each wrapper pays for a start. |

## How it works

One socket to the agent crosses each `exec` ([`handover.rs`](../crates/launch/src/handover.rs)). The new program sends a fresh
stream over it, because the old one may end in half a message. The agent then takes a new job id and announces the exit of the
old one, so the lenders free the old heap and need to know nothing of `exec`. It tells the lenders itself, so [no `exec` waits for etcd](bugs/exec-without-etcd-ends-job.md).

The runtime [stands in for the `exec` family](../crates/runtime/src/spawning/exec.rs), and checks the next program as `farside run` checks
the first. The gate refuses an `exec` by a bare system call, which would carry no handover.

Preloading also satisfies a built program's need for the runtime by name, so it starts wherever Farside is installed.

## Saying that children are local

Watching every way to start a process would take stand-ins for `vfork`, `posix_spawn`, `system` and `popen`. Instead the job asks
the kernel, once a second and at its exit, whether it has a child or has waited for one. A shim that runs a few commands and soon calls `exec`
therefore says nothing, while a script that forgot its `exec` does. A short-lived child of a job that ignores `SIGCHLD` goes unmentioned.

# `farside run` becomes the job, and an agent keeps its lease

A job must pass on its input, output, signals and status; hold a lease in etcd even while it is stopped; and stay under a
bound on its resident size that may be as low as 48 MiB. etcd's client brings an asynchronous runtime, HTTP/2 and TLS.

| Option | Against it |
|---|---|
| The etcd client inside the job | It would count against the budget and run inside our own `malloc`. A stopped job would lose its lease, and a killed one could not say that it had gone. |
| `farside run` stays, as the job's parent | It would have to forward signals, and cannot forward `SIGKILL` or `SIGSTOP`. Whoever measured or signalled "the job" would get the wrong process. |
| **`farside run` starts a detached agent, and then `exec`s the job** | One more process, which must not be seen or waited for. |

Only the third was built; the first two fell on paper. The agent is forked twice, so the job's `wait` finds no stranger. It
has its own session and none of the job's descriptors, so a pipe closes when the job ends, and a kill of the job's process
group leaves it alive to report the exit. It watches the job through a pidfd, not through their socket, which the job might
close or leak to a child.

The secret reaches the job over that socket. The environment holds only a process id, a descriptor and its inode.
[How the job passes from program to program](runtime-any-program.md) has the rest.

## What it costs

`bench/start-up`, medians of 50 runs of an empty program:

2.7 ms by itself and 43 ms under `farside run`, on 16 cores at a load of 45 to 75.

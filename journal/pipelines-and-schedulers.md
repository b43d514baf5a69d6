# What a scheduler needs

**The problem.** A [data engineer's trial](study-users-and-peers.md) could not leave a job to a scheduler. Status 78 meant both "etcd is away" and "this can never run".
A thrashing job could only be killed, a reservation waited for ever, and `farside status` forgot a job when it ended.

| Decision | The other options |
|---|---|
| Giving up on thrashing has its own status, 71 | With 75 a scheduler would retry unchanged, and thrash again |
| Too few hosts, and an etcd that cannot be found, are 75 | Both can be mistakes of configuration. But a rack that is down, or a name server, looks the same, and a needless retry costs less than a lost night |
| The job tells its agent the status, in its last report | The agent is not its parent, so it cannot `wait`. `PIDFD_GET_INFO` would also give the signal, but needs Linux 6.15. `/proc/PID/stat` has it only until the parent reaps |
| The history is behind `--history` | In the plain output, a script that looks for a job's name would have taken an ended job for a live one |
| Its entries lie outside `jobs/` in etcd, each with a lease of a week | Every lender mirrors `jobs/` |
| One gauge carries the name and owner, as a lender's carries its host | Labels on every series would have changed each series' identity, and the lines that scripts parse |
| `auto` takes what the cgroup has *left* | The limit itself would ignore a scheduler's own worker in the same cgroup |

A job now reports once more at each `exec`. Without that, a step of under half a second left no peak.
A wrong guess: that the metrics library writes labels unescaped. The test with a quote in a job's name showed them escaped twice.

## Installing and deploying

- **A backend of our own for pip,** since `make packages` already wrote the wheel in twenty lines, offline. maturin builds one crate, and we need a program and a library side by side.
- **A device plugin for `/dev/userfaultfd`.** A `hostPath` device works only in a privileged pod, and a capability does nothing for a user who is not root. The sysctl would give the right to every process of the node.
- `tests/kubernetes/check` passed with the API server of Kubernetes 1.34.3, under Docker's default seccomp profile and under that of containers-common 0.50.

## Rehearsing

It passed a script whose steps ran locally, chose budgets below the size of the code, had no time limit, and took 7.3 times pandas' peak.

- **Real runs in falling budgets, not a model.** One trace could give the misses for every budget, but not the time, nor what the governor would choose.
- **Two measured budgets bound the least one.** Between them there is often a cliff, which interpolating would hide.
- **It measures the whole tree of processes from outside,** by proportional sizes, so that a forked child's shared pages count once.
- Four lenders now have 2.9 times what is mapped, not 4: 4.5 GiB for a pandas job with a peak of 0.94.

## Attempts to break it

- **Held:** a thrashing Python job, whose frames the agent was reading, forked, replaced itself, stopped for six seconds, and was killed while stopped. Each had the right status, also in the history, and `--max-thrashing` added up across `exec`.
  So did 30 exits and execs beside six threads in `farside.stats()` and `farside.sync()`, 5,000 failed execs, limits of zero, and control characters in a name.
  A rehearsal failed when only its second far run had another output, or failed.
- **Since mended:** SIGTERM to `farside rehearse` alone ended its lenders, but not the job that it was running.
- **Not tried:** `--local-memory auto` in a cgroup with a limit, and a lender's death during these runs.

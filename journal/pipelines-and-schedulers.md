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

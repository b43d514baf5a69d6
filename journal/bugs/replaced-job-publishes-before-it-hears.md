# A replaced job published after its rerun

**Status:** mended, but for a job that is frozen and out of reach at once.

- **Found by:** a test from outside.
- **How it showed:** a script was suspended, cut off, or cut off from etcd alone. Its rerun started, wrote and ended. The old job then wrote too, and exited with 0. Every run.
- **Cause:** the rerun waited 2 s, whatever the old job showed. That job ran on until etcd answered. [Notes in etcd](restored-etcd-revives-a-replaced-job.md) told it in the end, but a result takes one `write`.
- **Fix:** a job runs only under a [permit](../../crates/supervisor/src/agent/permit.rs), which lasts 10 s from each renewal of its lease, or from a lender's word that it knows of no rerun. Without one it [stands still](../../crates/supervisor/src/agent/standstill.rs).
  A [rerun](../../crates/supervisor/src/agent/fencing.rs) gives its order to etcd and to every lender. It waits while the old job has a lease, a connection or an agent at its port, and until 15 s after the last of them has had the order.
- **Tests:** `standstill.rs`, and six in `reruns.rs`. All but `a_job_that_stands_still_can_be…` were seen to fail without the fix.
- **Cost:** a dead job's rerun starts after 17 s, not 2. If the dead machine has not closed its connections, it also waits for the lenders' keepalive, about 150 s. A rerun that waits keeps its place in the queue, and so holds up those behind it.
  While etcd is down, each agent makes up to eight handshakes every 3 s.

## Options

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| Who may renew a permit without etcd? | Any lender on another machine | A majority is safe under every partition. But an agent's list gathers departed lenders, so a job could stop in an outage of etcd alone, and a rerun could not start beside many dead lenders |
| How does the order reach a job without etcd? | The lenders' answer | The agent's port, which NAT hides. A `Ping` in the job's name, which would make a stopped job look heard, and so keep the caretakers from its repairs |
| What renews a permit that has run out? | etcd, after a look at the lenders; or a lender that still has the job's account | Any lender: a job that was struck off the list had a rerun that told nobody |
| Is a silent connection a sign of life? | Yes | Ignoring it spares a dead machine's rerun two minutes, but it is the only sign of a paused container behind NAT |
| Does `--unreachable-timeout` end a standstill? | Only if a program was waiting for far memory when it began | Always: an idle job used to outlive any partition. Never: a read would wait for ever |
| Could the gatekeeper end a suspended job at once? | No | A scheduler suspends that too |

## What failed

- **`SIGSTOP` alone.** It passed all our new tests, and failed the one from outside, which sends every process `SIGCONT` before the partition heals. The script published within the 250 ms before the next `SIGSTOP`.
  A scheduler's resume, or `fg`, would do the same. So the agent also holds each thread as its tracer. The `SIGSTOP` then stays pending, and takes effect if the agent dies.
- With that, no signal but `SIGKILL` reached the job, so Ctrl-C would have done nothing. A pending `SIGINT` or `SIGTERM` now kills it. Its handlers do not run, as they might publish.
- Two traps were seen in time. A cancellation's `SIGTERM` comes with a `SIGCONT`, so a job without a permit now gets only `SIGKILL`. And an agent that waits for etcd after its job's end kept its port open, which a rerun would have taken for life.

## What is left

- Nothing tells a job that is frozen and out of reach from a dead one. The rerun says whom it presumes dead. Such a job runs for up to a second when it wakes.
- A job that is cut off together with a lender on another machine runs on. The rerun says how many lenders it could not tell.
- A job whose agent is stopped or gone does not stand still. Its rerun waits while it is connected.
- Where the agent may not trace a process, as a step under Yama, somebody's `SIGCONT` lets that run for 250 ms.

## Attempts to break it

- **A job without an account stands still in an outage of etcd alone. Open.** It has only small background steps left, and no `--reserve`, so the lenders know nothing of it. After a suspension or its agent's death they cannot renew its permit.
  It says nothing, as its first process has gone, and goes on when etcd returns. An empty hold would give it an account; that is untried. Six other kinds of job ran on through both faults.
- Seven kinds of job, among them nested ones and ones with 120 MiB of checked data, all ran on through 25 s without etcd. They stood still three times and went on, once with their agents killed meanwhile.
- So did six jobs that fork, `exec`, pipe or use job control all the time, six times. None ran while it should stand, and all answers and statuses were right.
- 15 reruns met jobs that were alive or dead, or had a killed or stopped agent. None ran beside its job. The dead jobs' reruns had started and ended within 21 s. [One further case](background-subshell-leaves-its-job.md#attempts-to-break-it) failed.
- All these outages were stopped or killed processes on one machine, not partitions.

# A replaced job published after its rerun

**Status:** mended, but for a job that is frozen and out of reach at once. That [has no cure](#a-frozen-job-has-no-cure), and fails loudly.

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
| Who may renew a permit without etcd? | At first any lender on another machine; now [a quorum of witnesses](#witnesses) | A majority is safe under every partition. But an agent's list gathers departed lenders, so a job could stop in an outage of etcd alone, and a rerun could not start beside many dead lenders |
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

## Witnesses

A job that was cut off together with one lender ran on beside its rerun for as long as the partition lasted. That lender cannot tell the partition from an outage of etcd.
So a job now names up to eight [witnesses](../../crates/cluster/src/reruns/witnesses.rs) in its entry, on different hosts, and needs a quorum of them to run without etcd. A rerun waits while a quorum lacks its order, and names them.
The tests are `a_job_that_is_cut_off_together_with_one…` and `a_rerun_waits_while_the_old_job_could_be_running…`.

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| Which lenders? | Addresses, fixed at the start. A restarted lender stays a witness, and a restored etcd has the right list | A list that follows the membership needs both quorums during each change, and an old backup would give the rerun the wrong one |
| How many? | At first a third and one: 1 of 2, 2 of 3 to 5, 3 of 6 to 8. Now [half](#half-of-the-witnesses) | A majority stops the job of a two-host cluster when etcd and one lender are down. One makes every rerun wait for any dead witness |
| May another lender vouch, if it reads etcd? | No | It believes that for up to 15 s after it has ceased to |
| Does the rerun wait for every silent lender? | No | One machine that died last month would hold up all reruns |

It costs time in two cases. A job whose witnesses have nearly all been retired stands still while it cannot hear etcd. A dead job's rerun waits for `farside cancel --forget` if a quorum's machines are silent too:
with eight witnesses and a tenth of the hosts lost at random, that is 4% of the jobs that died with them. With two hosts, one silent lender is enough, but then no job can start anyway.

### Half of the witnesses

With three racks, eight witnesses lie three, three and two. So a quorum of three made the rerun of a job that died with its rack wait for an operator, two times in three.
The quorum is now half, rounded up, which differs for five, seven and eight. By the sums, the 4% above become 0.5%. In return, a job without etcd stands still once five of its eight have gone, not six.

No rule ends that wait altogether. To the rerun, dead witnesses look the same as ones that are cut off with the job; to the job, the rerun's side looks dead. So the witnesses that the job may lack, and those that its rerun may lack, must add up to fewer than all.
Half divides that evenly. With two racks, the loss of one is still enough.

## A frozen job has no cure

From outside, a machine that is frozen and out of reach gives the same answers as a dead one: none. So a rerun either waits for an operator after every crash, or may start.
Nor can the old job check its permit at each step: it may be frozen between the check and the `write`, and only the receiver of that write could refuse it. The same holds when etcd and every lender have forgotten the rerun.

What can be done is that both say so. The rerun names the job that it presumes dead. The old job is stopped within a second of waking, and then killed with a message.
But one that had only to exit reported success, so a scheduler saw two good runs. Now the first process waits at its exit, for up to 3 s, while its permit has lapsed; the agent then renews that, or holds it.
That costs a job whose agent has been stopped for over 10 s those 3 s. The test is `a_job_that_was_replaced_while_it_was_frozen…`. A machine whose monotonic clock stood still meanwhile learns only at its next renewal, within 2 s.

## What is left

- A firewall that *refuses* calls made a witness pass for one that has ended. That is [mended](witnesses-are-known-by-address.md).
- A job whose agent is stopped or gone does not stand still. Its rerun waits while it is connected.
- Where the agent may not trace a process, as a step under Yama, somebody's `SIGCONT` lets that run for 250 ms.

## Attempts to break it

- **A job without an account stands still in an outage of etcd alone. Mended.** It has only small background steps left, and no `--reserve`, so the lenders know nothing of it. After a suspension or its agent's death they cannot renew its permit.
  It says nothing, as its first process has gone, and goes on when etcd returns. Six other kinds of job ran on through both faults.
  Now a job that outlives its first process keeps an empty account at each lender. Taking a witness's word without one would have been less code, but would revive a job that was struck off the list. The test is `a_job_of_only_small_background_steps…`.
- Seven kinds of job, among them nested ones and ones with 120 MiB of checked data, all ran on through 25 s without etcd. They stood still three times and went on, once with their agents killed meanwhile.
- So did six jobs that fork, `exec`, pipe or use job control all the time, six times. None ran while it should stand, and all answers and statuses were right.
- 15 reruns met jobs that were alive or dead, or had a killed or stopped agent. None ran beside its job. The dead jobs' reruns had started and ended within 21 s. [One further case](background-subshell-leaves-its-job.md#attempts-to-break-it) failed.
- All these outages were stopped or killed processes on one machine, not partitions.

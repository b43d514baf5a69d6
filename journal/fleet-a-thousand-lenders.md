# A thousand lenders and two hundred jobs

**The problem.** [`bench/fleet/crowd`](../bench/fleet/crowd) had run only at a fifth of its size. The machine has 32 cores and 125 GiB.

**A thousand lenders hold with 100 jobs, and not with 200.** These runs are from 79026bdb, with the machine to themselves.

| Jobs | Lenders up after | Heaps filled after | Cores while the jobs sleep | Repair beside a tenth suspended | Threads | Outcome |
|---|---|---|---|---|---|---|
| 100 | 3.9 s | 11 s | 19.5 | 7.9 s | 13,900 | All were right |
| 100, with a profile | 4.3 s | 17 s | 18.4 | 7.9 s | 13,900 | All were right |
| 200 | 5.0 s | **Not in 130 s** | | | 18,000; 24,100 as they were killed | Stopped at a load average of 1,400, as it reached the 89 GiB that it was allowed |

The lenders alone take 2.9 cores and 8,100 threads. So the process ids would do, but **the cores do not**: a job that sleeps costs 0.16 of one, and 200 would take all 32.
A job keeps a session with every lender, also with those that have nothing of it. That is 160 µs a second for each pair:

| Thread | Cores, with 100 jobs asleep | For |
|---|---|---|
| The lenders' workers | 5.9 | Answering a ping a second from each job, with the room that is left |
| The lenders' main threads, and the agents | 4.3 | Going through every job, five times a second |
| The jobs' stores | 4.2 | Those pings; polling 1,000 sockets; reckoning the cluster's room |
| The jobs' janitors | 3.0 | Asking each socket for its memory |
| etcd and its clients | 0.7 | |

On separate machines that is a fourteenth of a core for each job and a hundredth for each lender, which is why it has not mattered. [A third of it is gone](#bounding-the-upkeep), which is not enough.

## Bounding the upkeep

- A heartbeat goes to every lender that has a copy or a promise of the job, and to 128 of the others in turn. Among 1,000, a job so learns of an unused lender's room or pause after up to 8 s. A refusal still asks them all.
- A janitor measures 4 sockets a tick while no lane is in use, and 128 otherwise.
- Beyond forty jobs, a lender's sweeps are 5 ms apart for each, up to a second.

The first and the last change nothing for forty jobs on 120 lenders. They were measured only together, with TLS, once each, on a machine whose host took some of its time.

| 1,000 lenders | Before | After |
|---|---|---|
| 100 jobs: heaps filled after | 57 s | 43 s |
| Cores while they sleep | 24.1 | 16.3 |
| Outcome | **`farside status` got no answer from etcd in time,** which ended the run | Repaired in 3.8 s, and all were right. Then etcd did not answer `status` either, while they exited |
| 200 jobs | **One of the first 160 ended early,** after 150 s; its message was not kept | **The run did not end in 330 s,** and left no output |

**So 200 jobs still do not hold.** What stands in the way was measured by thread, in cores:

| Stage, with 100 jobs | Lenders' workers | Their main threads | Their caretakers | Agents and others | Stores | Janitors |
|---|---|---|---|---|---|---|
| Before, asleep | 7.7 to 8.7 | 3.0 to 3.3 | up to 1.2 | 1.5 | 3.7 to 4.8 | 2.5 to 3.2 |
| After, as they wake and read | 11.6 | 2.7 | | 2.3 | 3.4 | 1.6 |
| After, as they exit | 3 to 11 | 5.6 to 9.4 | 1.0 to 3.9 | 2.5 to 5.4 | | |

We had guessed that the idle upkeep was all of it. But each job's start and exit also costs something at every lender: a session with its handshake, an entry from etcd, and a reclaim.
That too is jobs times lenders, and comes in bursts. To end it, a job would have to call only a part of a large cluster, and placement, surveys and reservations all assume that it knows the whole.

Forty jobs on 150 lenders did not collapse when all had only four cores: all were right, and the repair took 0.6 s.

## Steps up, at 0c93a12f

These and the rest shared the machine with builds and tests, so believe their counts before their seconds.

| Lenders, jobs | Lenders up after | Heaps filled after | The machine's threads | Outcome |
|---|---|---|---|---|
| 200, 40 | 1.2 s | 5.5 s | 4,800 | All were right, after a repair beside suspended jobs |
| 300, 60 | 1.1 s | 7.3 s | 7,200 | Repaired; then stopped, as other work needed the memory |
| 500, 100 | 3.6 s | Not in 130 s | 10,600, then **26,800** | Stopped at a load average of 1,000, beside eight builds |

**A crowd that lacks cores collapses.** In the third run etcd fell behind, and nine jobs stood still for want of a permit. So it can go with 150 lenders and 40 jobs on 16 busy cores: they filled their heaps in 41 s, 51 s and over 90 s, and in 3 s on all 32.
The upkeep is due by the second and not by the byte, so a slow start costs more of it. A profile at 300 and 60 was flat, with no function of Farside's over 3%.

## Two mends

**A thread for each lender.** When the 500's jobs were killed, the threads rose by 16,000 within seconds. An agent that cannot report an exit to etcd tells every lender itself, and started a thread for each: 200,000 at the full size.
That was found by reading, and fits the figures. [Now](../crates/supervisor/src/agent/freeing.rs) 32 threads work off a queue, in which lenders that have failed come last. It costs nothing up to 32 lenders that are silent; beyond that, others can wait for a timeout of 3 s.
Rounds of `ask_all` would have been less code, but one silent lender would hold up the next heap's round for all.

**Every job's figures woke every lender.** A job rewrites its entry up to once a second, and each lender then went through all its jobs. [The mirror](../crates/cluster/src/directory/mirror.rs) still takes the entry in, but wakes a lender only for one that comes or goes, and for orders.

| 150 lenders while 40 jobs start, and 5 s more; alternately | Their main threads' processor seconds | Wakings | Heaps filled after, s |
|---|---|---|---|
| Before | 5.4, 5.2, 5.2 | 20,700, 21,000, 20,000 | 3.6, 3.5, 3.2 |
| After | 2.2, 2.1, 2.2 | 9,500, 8,900, 8,400 | 2.8, 3.0, 2.7 |

That does not end the collapse: the 51 s above were with it. etcd still sends both of a job's entries to every lender.

## Wrong guesses

- That etcd's events were the limit. They are a twenty-fifth of the upkeep while jobs sleep.
- That the 150 were slow because their lenders were small. With the same 56 MiB each, on all cores, the heaps were full in 2.3 s.

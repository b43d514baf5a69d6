# Checking the promises from outside

**The problem.** Tests by the author of a part share that author's blind spots. The outside checker was written from the
documents and `--help` alone. It must find one wrong cell among billions, in Python, while six lenders fail.

## What a read records

| Option | Verdict |
|---|---|
| Compare the output with a stock build's | Not built: it says nothing of *when* a sync returned, and the run cannot be steered into a fault. |
| Record every value read | Not built: a long run reads 6e10 cells. |
| Cells that name themselves and carry a rising version; a read records their count, the sum of versions, and how many did not decode | Chosen. Staleness can only lower the sum, so errors cannot cancel, and the model needs two numbers for each block and field. |

The clients are interpreters of rounds, so that a scenario can ask for "write this, then sync" at the moment it needs, and
the same cells pass from one kind of section to another. The plan came out with every kind of section at the first try.

Reading back after a kill cannot show that a sync was honest, as the data may still be dirty in the cache. So
`sync-with-one-lender` turns it round: with one lender in reach, a sync after a write must *not* succeed.

## The proxy

The first had two threads for each connection: 5,358 threads for ten clusters, and 361 CPU seconds against 260 for
everything under test. With one event loop it is 27% of the samples, and a fault costs about 3.6 CPU seconds in all.
It learns who is calling from `sock_diag` and `/proc`, so it can cut a lender's outgoing links without knowing the protocol.

Linux shares cores between sessions before processes. On 16 cores at a load of 200, sixteen clusters in one session got
under three cores; with a session each, twelve made 1,248 faults in about a quarter of an hour.

## The proxy's fast path

On crowded cores that event loop was running, or waiting for a core, for four fifths of a cluster's life, and [rounds came near the limit](bugs/short-checker-failed-beside-the-pool.md).

| Option | Verdict |
|---|---|
| Several processes | Not built. A tap is a closure over a scenario's state, and must strike in the middle of a transfer. Each chunk would need a call between processes. |
| Python threads that `splice` | Not built. Each chunk still takes the interpreter's lock. |
| **A native thread for each direction that no fault concerns** | Chosen. It peeks, sends, and only then discards, so it holds no bytes, and the loop can take over at any point. |

A block or a tap recalls the relays that it concerns before it returns, so faults begin as exactly as before. Taps that harm one lender now name it.

| Series 8 of the short form | The loop ran, and waited | Slowest round | Whole series |
|---|---|---|---|
| Before, on 16 cores at a load of 73 | 16 s, 30 s | 14.8 s | 59 s |
| After, at a load of 77 | 2.5 s, 4.8 s | 3.5 s | 25 s |
| Before, on four cores beside six busy sessions | 12 s, 68 s | 31 s | 100 s; a second run had not ended at 110 s |
| After, at the same time on other cores | 3.5 s, 26 s | 10 and 13 s | 71 and 76 s |

These are single runs on a shared machine. What is left is mostly the jobs' own wait for cores.

## Cutting off an agent

Lenders call an agent's port directly. `job-given-up` copies that socket with `pidfd_getfd`, and attaches a filter that drops every packet, so the agent runs on while calls to it go unanswered.
A network namespace would need a privilege, and a stopped agent rightly counts as alive.

In one of its first six runs the lenders never gave the job up. That run's connections were not recorded. But in 1,100 trials, 28 took over 0.15 s to stop all threads after `SIGSTOP`, and one had not after 4 s, for a reason that was not found.
A job that still runs when its connections are reset calls the lenders again, and stays connected. So the scenario now also holds whatever those processes send.

## Where the checker itself was wrong

- A drain and a kill together left four lenders of 160 MiB for 544 MiB of slabs and the load's scratch tables. The
  refusals that it reported were right. Lenders now have 224 MiB where two of them go ([review](checker-review.md)).
- It took any traffic between lenders for repair, and a job that reaches one lender for isolated. Both stopped being true
  when lenders began to relay writes. It now holds writes until it has seen the copy, and cuts the links between lenders too.
- Stopping a job does not stop its lease, which another process renews. `job-given-up` has to cut it off from etcd as well.

What it found in the system is in [the list of bugs](bugs-before-7f4d0a7.md).

# Write storms: who gets a buffer, and who loses one

**The problem.** A lender applies a write only when all of it has come, so each line on the link holds 2 MiB. [The last mend](store-slow-is-not-dead.md) postponed writes beyond the buffers, and was
measured on `--bandwidth`, which delays and never drops. Behind a real queue [it collapsed](bugs/write-storm-on-full-links-collapses.md): TCP backs off, so some flow is always quiet, and one quiet flow opened admission to all.

## Options

| | Verdict |
|---|---|
| Close each holder that is quiet for a second, and admit one write for it | Not built. It ends the flood of newcomers, but still drops the flows that TCP has merely backed off, each at the price of a fence |
| A longer time than a second | Not built. Back-offs double, so no time is long enough, and stopped jobs would hold the others up for all of it |
| Bound each job's writing connections by credit | Not built. A connection's first request needs no credit, so it takes a new protocol, and the lender would still need a rule for stopped jobs |
| **Close a holder only if seven in eight have stalled** | Chosen. Closing gains nothing while the others fill the link |

Reading the code for this showed four more faults of the kind, which went with it.

- **A connection that sent writes back to back kept its buffer for ever,** and a postponed one got no turn at all, so its tail's replies to earlier writes waited too. Now the question is asked where a large frame needs its buffer.
  Small writes and replies never wait for it, and jobs take turns at the room, however many connections each has.
- **Replies could displace writes.** Writes took 120 of 128 MiB, and each reader with a full socket 320 KiB. Now writes take 96. When buffers are short such a reader holds about 40 KiB, and readers are closed first.
- **A relay was closed if no relay had moved for a second,** though their tails might only have postponed them. Relays now leave a third of the room, which rules out a circle, and one that waits for its tail has ten seconds.
- **Jobs took late reads to the other copy** 711 times in a minute of forty jobs, and each time threw away what had come. They no longer do if that copy's lender says that it is slow too.

## Measured

Three lenders of one thread, each behind `tbf` at 300 Mbit/s both ways, which allows 53 MiB/s of rewriting. Jobs of 16 threads. All ran on four cores of a very busy machine, once each.

| Jobs | Before, MiB/s | Now | Connections that lenders closed | Lenders taken for lost |
|---|---|---|---|---|
| 4, in the clear | 47, on eight cores | 51 | not counted | not counted |
| 10, in the clear | 6, on eight cores | 48 and 54 | 0, in the second run | 0, in the second run |
| 40, with TLS | not run | 46 | 2 | 14, all in the last 10 s |

The forty were stopped while the others filled their heaps, and 70 more connections were closed by the end of the first 10 s. We take those for the stopped jobs' writes. Each job rewrote at least 23 MiB in 40 s, but some had 10 s with none.
The load average passed 600 when the 14 were lost, so the lenders may have had no core. That was not shown.

[The soak's writers](../tests/networks/writers) got 78 and 82 MiB/s with 4 and 10 jobs, at 500 Mbit/s with TLS, and lost no connection and no lender. **Its forty jobs had not ended after twelve minutes,** where the links need five.
Their 640 OpenMP threads shared those four cores with other work, and the run was stopped without a trace. It must be repeated on free cores.

## Dropped connections at ten jobs

We guessed that seven in eight holders had been silent, or that readers had taken the rest of the buffers. The lenders' logs showed neither: [the intake counted too little](bugs/uneven-writes-overfill-a-lenders-buffers.md).
With that mended, 10, 14 and 20 jobs meet the marks.

## Forty jobs

**They still miss the marks, and have never been run to the end.** The links need 410 s, and each run was cut off after 530. Four ran at once on a machine of 32 cores, each in its own network, with TLS.
All had the mended intake. Every connection that was closed in the first row was a stalled write's, as were those that we saw of the others.

| Tried | Connections closed, on 12 cores | On 4 | MiB/s that lenders wrote, minute by minute, on 12 cores | On 4 |
|---|---|---|---|---|
| Nothing more | 276 | 53 | not recorded | not recorded |
| Threads that wait for writes poll once a millisecond together, not each. Not committed | 654 | 133 | not recorded | not recorded |
| TCP repeats a lost packet within a second (`TCP_RTO_MAX_MS`). Committed as "Repeat a lost packet within a second", and reverted | 206 | 70 | 18, 46, 50, 47, 47, 49, 44, 34 | 23, 30, 33, 26, 25, 24, 22, 30 |
| That, and a write has stalled only after 4 s. Not committed | 206 | 56 | 11, 37, 37, 49, 51, 50, 50, 29 | 18, 37, 31, 24, 25, 30, 18, 27 |

What stands in the way:

- **Half-received writes fall silent for 11 to 27 s,** by the kernel's own count, and seven in eight at once. Nearly all the closing is in the first three minutes, while the jobs fill their heaps.
  We took that for TCP's back-off, but a limit on it changed nothing. So either the jobs do not send, or the machine was short of memory for sockets, which the four runs shared. Neither was looked at. The next run should be alone, and record `ss -tim` of the senders.
- **Waiting takes all the cores.** Twelve were full at 50 MiB/s. In a profile of 14 jobs, 56% of the time went to the fault handlers, largely in polling and sleeping. On four cores the jobs get about half of what the links allow.

The lenders wrote in every minute of those runs. Whether each job moved, and whether any took a lender for lost, was not recorded, as jobs' output is read only at their end.

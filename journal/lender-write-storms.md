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

## One dropped connection at ten jobs

A later run of those writers on a quiet machine had one connection closed. Its reason is logged only at the level `debug`, so this is by reading. A healthy job can still lose a connection in two ways.

- **Seven in eight holders are silent for a second.** While only the relays' share is full, only relays are counted, which are about 32. A lender cannot tell a flow that TCP has backed off from a stopped job's.
- **All buffers together pass their limit.** Then a reader goes first, and the count does not tell it from a write.

A lender that has itself stood still closes nothing for that: it takes in its sockets' events first, and a connection that has data is not stalled.
No small cure was found. A longer time for the first is the option that was turned down above. The next such run should have its lenders log at `debug`.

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

# Two copies: the job sends both, or one lender relays

**The problem.** The job's own cores pay for every byte that it sends, and a profile of a writing client is the kernel
allocating, zeroing and filling socket pages. Sending each write twice doubles that. The [study](study-streams-and-faults.md)
found a chain no faster than fan-out (3.4x against 2.9-3.4x), and so fan-out was built first, and the chain was expected to lose.
But the study had only one lender core for each of the job's; a cluster has three or more.

**Both were built** ("Relay writes from one lender to the other, with direct writes as the fallback"), and both are still there.
`cargo bench -p farside-store -- write scatter` runs them in turn: one client thread, four one-core lenders, 20 µs, medians of 5.
The machine was very busy in every series; A ran at real-time priority, and B on cores that nothing else was given.

| | series | relayed: client | direct: client | relayed: lenders | direct: lenders | relayed: wall | direct: wall |
|---|---|---|---|---|---|---|---|
| 256 KiB, s/GB | A | 0.32 | 0.61 | 1.05 | 0.71 | 0.44 | 0.61 |
| | B | 0.57 | 1.22 | 1.30 | 0.98 | 0.61 | 1.22 |
| 2 MiB, s/GB | A | 0.36 | 0.78 | 1.22 | 0.91 | 0.48 | 0.78 |
| | B | 0.50 | 1.26 | 1.33 | 1.02 | 0.52 | 1.26 |
| 16 KiB, s/GB | A | 0.41 | 0.72 | 1.31 | 0.78 | 0.52 | 0.77 |
| scatter of 4,096 x 8 B, ns each | A | 5.9 | 10.1 | 46 | 42 | 15.2 | 15.2 |
| one 4 KiB write, waited for, µs | B | 12 | 17 | 23 | 17 | 73 | 43 |

**The choice.** The guess was wrong: the chain halves the job's cost and its outgoing traffic, for a third to two thirds more
work on the lenders and one more hop. So writes are relayed, except where that hop or the relay itself is the problem:

- A write of the demand class goes directly, as somebody is waiting for it.
- So do writes to a slab with more than two copies.
- After a relay's connection fails, that channel writes to that pair directly for a minute. Two lenders that cannot reach each other
  therefore cost each channel one timeout (four times the patience: 1.6 s on a fast network) a minute, and no repair.

A chain usually brings its own failure handling. This one has none, because the relay is a dumb tee: it passes the bytes on unchanged
and returns the tail's own checksummed trailer. A write still completes on two acknowledgements of one epoch, and any
trouble is a closed connection, which the [protocol](store-fencing-and-repair.md) already handles.

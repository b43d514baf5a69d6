# The long checks on 144767f

Each was run once, with `make soak SOAK='--shard I/N PART'` on virtual machines of eight cores. No count was cut short.
**All passed.**

| Check | Done |
|---|---|
| The checker's long form, four shards | 1,513 faults, 382 jobs, 6.7e10 cells read, 17,508 syncs |
| Its short form under TLS | 47 faults |
| The scenarios of the cluster that hung last time, with its seed and random plan 5 | 21 faults |
| The checker attached: 3 compute machines, 6 lenders, 3 etcd members. Partitions, pauses, packet loss, power loss of two lenders and of all etcd; two lenders and a member destroyed. | 12 faults, 9 jobs, 7.7e9 cells, 1,942 syncs |
| The same on what was left, with overlapping failures | 4 faults, 6 jobs, 1.5e9 cells, 404 syncs |
| Generated programs, forty shards | 5,000 agree with their stock builds |
| The simulator | 100,000 seeds |
| Fuzz targets | 10 million inputs to the wire's decoders, 2 million to each of three readers, 300,000 to the relay |
| Planted bugs | 15 of 15 caught |
| The slow tests, and polars untuned and tuned | |

## What the checker gained before this run

| New promise | How it is checked |
|---|---|
| A pthread mutex may lie among far data | `bump_latched` locks a mutex in the cell's own row, then writes cells over it. |
| A gather may read what another thread is writing | `follow`: one thread bumps cells and publishes its progress; three read close behind, plainly in C and atomically in Rust. |
| Stores that change nothing need not be sent | `bump_field` stores to every row, and changes one in 64. |
| Copies are on different hosts | `host-lost` kills each of three hosts of two lenders. With a host for each lender, as a control, its first read had not ended after about 90 s; the whole scenario otherwise takes under 20 s. |

The three operations are in extra rounds with draws of their own, so a seed's other rounds are as they were. `host-lost` is
a cluster more in the long form, which moves the later clusters' seeds up by one; hence the third row of results.
The short form takes three minutes on two cores.

**What it does not show.** It sees that every kind of section moved bytes, but not which loop used which. Trails moved only
6 MB in all, so they rest on the generated programs. The long form tries one random plan for each shard, four here.

## The run before, on 2bb1ea9

It found no wrong read and no loss in 1,803 faults, but three other things. Each has its cure in [bugs.md](bugs.md).

- One hang, in cluster 5014 of `check long --seed 5`: under a random plan, `deal` (512 cursors over 16 MiB) thrashed for over two minutes.
- Two of 5,000 generated programs, seeds 1448 and 1466, differed from their stock builds. The generator had given them a data race.
- With the plant `recall-drops-a-dirty-sliver`, one test never ended.

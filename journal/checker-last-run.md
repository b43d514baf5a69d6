# The long checks on 2bb1ea9

Each was run once, with `make soak SOAK='--shard I/N PART'` on virtual machines of eight cores. No count was cut short.
**Two parts failed:** the checker, with one hang, and the compiler's fuzzer, with two programs that have a data race.

| Check | Done | Result |
|---|---|---|
| The checker's long form, six shards | 1,803 faults, 8.8e10 cells read, 24,377 syncs | **One hang.** No wrong read, no loss, no budget exceeded. |
| Its short form under TLS | 47 faults | No violation |
| The checker attached: 3 compute machines, 6 lenders, 3 etcd members. Partitions, pauses, packet loss, power loss of two lenders and of all etcd; two lenders and a member destroyed. | 12 faults, 9 jobs, 8.2e9 cells, 2,121 syncs | No violation |
| The same on what was left, with overlapping failures | 4 faults, 6 jobs, 1.8e9 cells, 484 syncs | No violation |
| Generated programs, twenty shards | 5,000 | **Two differ** from the stock build; 4,998 agree |
| The simulator | 100,000 seeds | Passed |
| Fuzz targets | 10 million inputs to the wire's decoders, 2 million to each of three readers, 300,000 to the relay | Passed |
| Planted bugs | 13 | All caught; one run was ended by hand |
| The slow tests | | Passed |

**The hang** was in cluster 5014 of `check long --seed 5`, during `hidden-during-sync`. The C client, under a random plan,
had not finished `deal` (512 cursors over 16 MiB, with 48 MiB local) after two minutes. Its thread was in that loop, and the
job said that it was thrashing. The cause was not found, and the limit was not changed.

**Seeds 1448 and 1466** are the generator's mistake. It writes an index as `a + b * THREADS + owner` where it means
`(a + b) * THREADS + owner`, so a thread reads rows that another writes. The stock build of 1466 gave 19 different outputs
in 20 runs. With the parentheses put in by hand, each program's tuned build agreed with its stock build in five far runs of five.

**The plant** `recall-drops-a-dirty-sliver` failed four tests with wrong values, but `a_lock_in_one_line_guards_bytes_in_others`
then ran on and on. It was ended after six minutes; `tests/plants/check` would have waited for thirty.

## What the checker gained before this run

Shared sections (a lock, a compare-and-swap or a `realloc` for each update), 512 cursors, and batches whose column is rewritten
between barriers: in every sixth round of the load, and under each fault (`-during-updates`). Also TLS switched on lender by
lender with an eavesdropper listening, and `drain` with `--cancel` and `--forget`. On sixteen busy cores the short form went
from 34 s to 36, and from 222 CPU seconds to 367.

Only the C client's batches get a forecast. The Rust twin took 2 to 8 s for 4,096 rows a thread, where the C took 0.1 to 0.7.

# The long checks on 49eadfa and 52bc084

Someone who wrote none of the system listed what the documents promise, added the missing checks, and ran the long ones on virtual machines of eight cores.

**No read was wrong and no data was lost, but the checker's long form does not pass.** Under a random plan, a loop can crawl for longer than the two
minutes that the checker takes for a hang. One cause is mended by 52bc084, which differs from 49eadfa in nothing else. The other is open.

## What is promised, and what holds it from outside

[docs/promises.md](../docs/reference/promises.md) has each promise in full. *Judged* means that the checker records the clients' inputs and answers under faults and load.

| Promise | Held by |
|---|---|
| 1. What a sync acknowledges survives one failure, and is repaired | Judged |
| 2. Every read returns the latest write | Judged |
| 3. Plans, prefetches and hints change no result | Judged; generated programs |
| 4. Without a copy in reach, a read waits or the job ends with status 69 | Judged |
| 5. A full cluster refuses | Judged |
| The budget; jobs without etcd; paused jobs; reclaiming; draining; TLS; strangers | Judged |
| All this for Python jobs, the general tier, packed replies, and records in columns | Judged, **new**: the [tours](../tests/checker/README.md#tours) |
| Two copies throughout a resize, or a drain on SIGTERM | Judged, **new**: each tour kills a second lender |
| A lender shrinks when its machine runs short | Only `giving_back.rs` |
| Reservations, quotas, names and `farside cancel` | Only `scheduling.rs` and `operating.rs` |
| Signals, forks, mappings, descriptors and core dumps behave as [the limits](../docs/reference/limits.md) say | Only end-to-end tests of each subject |

The last three rows are not judged under faults and load. Nor are tuned shared libraries, C++ clients, more than four threads, or etcd's TLS.
The tour of columns uses 64-byte records with aligned fields; other shapes have only the lender's own random test. A reading of `layout.rs` and `transposed.rs` found no bug.

## What ran

Nothing that failed was run again on the same commit.

| Check | 49eadfa | 52bc084 |
|---|---|---|
| The checker's long form | Seed 1: 464 faults, **one hang** | Seeds 1, 3 and 9, and most of 2: 1,578 faults, **three hangs and one refused drain** |
| The five tours | 110 faults, 4.1e9 cells read: passed | 110 faults, 4.0e9 cells: passed |
| The short form under TLS | 54 faults: passed, and without TLS too | 54 faults: passed |
| Generated programs, of the soak's 5,000 | 200 agree | 40 more agree |
| The simulator | 100,000 seeds: passed | |
| Fuzz targets | All 16.3 million inputs: passed | |
| Planted bugs | The 28 older ones were caught | One of the three for columns ended in time, and was caught. All three were caught just before 49eadfa. |
| The slow tests | Passed | |
| `cargo test --workspace` | 689 passed. The two of `report.rs` could not run: these machines had no browser. | The governor, the sections and five end-to-end files: passed |
| numpy's own tests | | 12,027 ended as they do locally. The largest part, `_core`, did not end in time. |
| The 17 reproducers of the attack on e79b322 | None shows its old failure; but see below | |

Not run: polars, Slurm, and the checker attached to separate machines. That last passed on 144767f, with 16 faults.

In the reproducer of two copies on one host, the copies do move apart. When a host of two lenders then dies, too few lenders or too little room is left to write
twice, and the job ends with status 69, as documented. The budget's reproducer needs lenders of 4 GiB, not 3, for its 5,000 MiB, and then keeps its budget.
On the slow links all six jobs were alive, and no pull had failed, when the script ended.

## What failed

Each is in [the list of bugs](bugs-before-7f4d0a7.md).

| Where | What happened | State |
|---|---|---|
| Cluster 9016, on an earlier commit, and 1011 | A loop with a wrong plan waited milliseconds for each access, and the governor excused it as congestion for ever. | Mended; both clusters pass on 52bc084. In 1011 a second slow loop, `deal`, met the limit, and we only infer that its cause was the same. |
| Clusters 3000, 3013 and 2001 | `read_tile` had a wrong plan, which also took its inner loop for short. That loop had no poll, so the governor could not act. We confirmed this for the first two; 2001 has the same loop and symptoms. | **Open** |
| Cluster 1021 | `farside drain` refused a lender whose partition had just healed, as it counted copies that had already been replaced. | **Open** |
| Generated programs 500014 and 500021, on an earlier commit | They exceeded the limit of 300 s under a random plan and `--governor general`. On 49eadfa both give the right output: in 474 and 509 s so, and in 39 and 13 s under the real governor. | **Open** |
| The random plan of seed 2 | Building the Rust client with it took seven minutes. With the other seeds all clients took under three. | **Open**; not examined |

## Earlier runs

On 144767f every long check passed: 1,513 faults, 5,000 generated programs and 100,000 simulator seeds. The run on 2bb1ea9 found no wrong read in
1,803 faults, but one hang under a random plan, a data race in two generated programs, and a planted bug whose test never ended. All three were mended.

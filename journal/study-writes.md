# Study: writes and bulk transfer

Of 902e5cdf, with a throwaway prototype. 8 GiB, 8 threads, 8 lenders and 8% local, on a shared Xeon whose speed varied by 10%. Mostly single runs. [What was built](store-cost-of-bulk.md) has a page of its own.

**It found no single cause.** `pagerank` is bound by the job's cores, and its largest overhead goes by the message, about 80 µs each. `rollup` generates at the pace of the lenders' cores.

| Change | Effect; core-seconds unless it says otherwise |
|---|---|
| Records are stored in columns as they arrive | `rollup`'s scans 5.9 → 4.3 s |
| Streams ask for 1 MiB | Ranking's costs by the message 6.5 → 3.9, its copying +0.5. It delays gathers |
| Partition blocks of 32 KiB | Job −0.8 |
| Pack once, in place; cached small allocations | Job −0.2; −0.4 |
| Long turns for writes, with `tee` | Lenders −1.8 in the build |
| Four times the window | Nothing with 8 lenders. With 60, generating 1.12 → 0.78 s |
| Replies straight from the slab | Lenders −40% in ranking, job +0.4-1.1, no wall time. A stalled client pins a freed slab |

## What failed

- **Lending the job's pages by `vmsplice`** saved 0.35 a partition, but the loop's own time rose from 3.0 to 3.4-7.5. Probably its stores must take each line back from a lender's cache.
- **No relays** cost the job 2.8 in the build. **No packing** gained nothing on loopback, and cost 0.8 s at 50 Gbit/s. **Prefetching** before cold checksums only moved the time.
- **The estimate was too kind.** It expected `rollup` to go from 1.45x to 1.2x. At 16 GiB on a quiet machine of 32 cores, all changes together gained it a tenth, and `pagerank` little or nothing:

| Seconds, in order | 902e5cdf | Prototype |
|---|---|---|
| `rollup`, 16 lenders | 9.8, 9.4, 8.8 | 8.4, 8.3, 8.2 |
| `pagerank`, 16 lenders | 23.7, 19.6, 18.8 | 18.7, 18.7, 17.6 |
| `rollup`, 120 lenders, one killed | 13.8, 10.0, 10.7 | 10.1, 9.6, 9.4 |
| `pagerank`, the same | 23.3, 20.2, 21.0 | 21.1, 19.6, 22.3 |

## By hand

`pagerank` over bare TCP, with two copies and checksums, but no failures, added latency or allocation. 16 GiB, 16 threads and 16 lenders on that quiet machine.

| Seconds | Generate | Build | Rank | Totals |
|---|---|---|---|---|
| Stock, all-local | 0.87 | 2.35 | 7.82 | 12.64, 10.51, 11.05 |
| **By hand: 1.40x** | 0.97 | 5.54 | 8.76 | 16.30, 15.45, 14.70 |
| With messages of 16 KiB, not 256 | 1.55 | 6.94 | 10.56 | 19.97, 19.26, 18.51 |
| With one message in flight, not eight | 1.41 | 6.96 | 10.14 | 19.60, 18.14, 18.69 |

Prefetching, a ranking loop without branches and the size of a partition's blocks were all within the noise. Each thread writes to one lender only, each block is read once, and no line is mapped, cleared or fingerprinted.

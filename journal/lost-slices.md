# Lost slices: why ordinary loops over lists fell to the general tier

## The problem

A planned loop fetches a record for a third of what the general tier does, or less. We wrote nine short programs as a stranger would, with vectors of vectors, hash tables of vectors and sorts,
and read the plan of every phase that took over 10x. In most, one rule of the planner or of the slices had misjudged a common shape. None of these rules can change an answer.

All figures are **single runs on a crowded machine,** with 3 threads, and 4 lenders on 2 cores.

## What was in the way

| Shape | Cause | Change |
|---|---|---|
| `for w in lists[u] { for x in lists[w] }` | The headers' gather went to one loop's slice and the lists' to another's, and a slice may not read another's gather | Both go to the outer loop |
| A store in the inner loop | The compiler reloads a list's ends, and carries them in phis, so the loop's state seemed to wait for each element | [Reloads](../crates/pass/src/rewrite/runahead/region/reloads.rs) stand for the first load |
| Lists of some KiB that were filled side by side | Each scan passed for a sweep, and its tile fetched 2 MiB for each list | Such a site is *shuffled*, and its scans are gathered |
| A binary search in a vertex's own list | It was the busiest access and kept to a tiny range, so the jumps to all other lists got its tile | It decides only for accesses that miss about as seldom |
| A sort of each list of row numbers | The sort's callee could not see the nest's gather, and the slice replayed the sort without its stores | The rows go to the shared cache, and the slice fetches them for the scan after the sort |
| Each row is compared with the one before | That state waits for a gather, so each element took a round | The slice [does without it](../crates/pass/src/rewrite/runahead/hindsight.rs) |
| Each of four threads takes its share of a join on strings | A comparison of keys in under a quarter of the iterations passed for a collision of hashes, so the slice never found a match | It is compared with the number of probes |
| Updates of a chained table's nodes | They were fetched 8 bytes at a time | They are fetched as nodes that are only read are |

## What each gains

Several causes usually lay behind each other, so the first changes gained little by themselves. Each row includes those above it.

| Phase | Change | Seconds | Note |
|---|---|---|---|
| `similarity` of `title_similarity`, 1 GiB; 0.8 s all local | None | 14.2 | In the general tier |
| | One slice for both gathers | 11.1, 19.3 | Held to its plan, it read 94 GB and did not end |
| | Shuffled sites | 11.8 | It read 1.0 GB, not 18; 103,000 rounds |
| | Reloads | **0.7** | 4,000 rounds |
| `adjudicate` of `claims_adjudication`; 0.5 s all local at 1 GiB | None | did not end in 28 | An earlier measurement |
| | Rows in the shared cache, and no replay of the sort | did not end in 19, at 512 MiB | 254,000 misses |
| | No looking back | **6.7** | 2,000 misses |
| Its `join`; 1.1 s all local at 1 GiB | None | 10.3 at 512 MiB | In the general tier. Held to its plan, it missed at every row |
| | Keys are expected to match | 13.7 | 224,000 rounds |
| | Whole nodes | **6.9** | 54,000 rounds |
| Friends of friends, 300 MiB; 0.6 s all local | None | stopped at 15.5 | It read 5.4 GB |
| | The search does not decide | 12.6 | 0.3 GB, in the general tier |
| The same loop on another graph | | stopped at 4.5 | Held to its plan: 161,000 misses |
| | The lists' gather moves out to the headers' slice | **1.5** | 4,000 misses |

The floor of each is near its all-local time. Only `similarity` is there. Of 22 programs of the corpus whose plans we compared after the changes for `similarity` and `adjudicate`,
those changes moved a section in about four. The later changes were not compared so.

## Indirect sorts: measured, and not mended

| At 640 MiB | All-local | Far |
|---|---|---|
| `std::sort` of row numbers by far keys | 0.4 s | 13.3 s |
| `std::sort` of rows by a `std::string` | 0.6 s | 18.3 s |
| `std::sort` and `std::unique` of each short list, at 768 MiB | 0.4 s | 4.4 s |

The first fetches each key eight times, at 0.8 µs, and then spends 50 ns a comparison on hits. A merge sort that is kept if it meets no tie would fetch each key twice,
but would double the hits: by estimate 21 thread-seconds for 38. Only carrying the keys along with the elements would come near the floor, and that needs the comparator by itself.
The third is bound by hits in the shared cache. Its lists could be sorted in a local copy, but clang has inlined half of `std::sort` before we see it.

Also not mended: a `fold` of rayon's into many small hash tables of vectors takes 10x, in the general tier.

## Five whole programs at 4 GiB

One run each at 481e0a9c, tuned at 409 MiB, with 8% local, 3 threads, and 4 lenders on 2 cores. The machine was crowded, which slows the all-local runs too,
so the ratios are probably too low. Each run that ended was right.

| Program | All-local | Far | Slowdown | Its slowest phase |
|---|---|---|---|---|
| `mule_rank` | 14.8 s | 24.0 s | 1.6x | `propagate`, 11.1 s for 7.1 |
| `ledger_reconcile` | 21.0 s | 43.3 s | 2.1x | `match`, 30.1 s for 9.0 |
| `watch_sessions` | 7.3 s | 19.1 s | 2.6x | `sort`, 14.9 s for 5.5 |
| `title_similarity` | 13.7 s | 44.2 s | 3.2x | `invert`, 31.5 s for 2.7 |
| `care_pathways` | 26.9 s | stopped at 130 s | unknown | `ingest` had not ended. It inserts into B-trees, in the general tier |

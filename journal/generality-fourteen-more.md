# Fourteen more programs, and the cliffs that they found

Each was written before it was tuned, and has not been changed since. Eight came first. The other six were written when those had been
mended, so their first result is the better estimate of how general the pass is. **It is poor: five of the six did not end.** Nearly every new
program found a new cliff, and a fifteenth should be expected to.

First results are at 1 GiB with a limit of 20 s, tuned at 200 MB. All-local, they take 1 to 14 s. The first eight had 82 MiB and 12 lenders on
4 busy cores; the six had 100 MiB, 4 lenders, and real-time priority.

The last column is `bench/slowdown` at its defaults (4 GiB, 8% local, 4 threads), except that there were **4 lenders, a core each**. It is
**one** pair of runs, at real-time priority, while the machine's other cores had a load of 45 to 90.

| Program | First result | What was in the way | All-local, far | Slowdown |
|---|---|---|---|---|
| `map_join` | did not end | Its control bytes are tiny in the profile, and became a tile beside the gather of its buckets. | 13.8, 23.7 s | 1.71x |
| `filter_sort` | did not end | Sorted rows rise in long steps, which passed for a stream. | 27.1, 37.0 s | 1.37x |
| `shortest_paths` | did not end | Lists, and an atomic at every edge, which left the frame and entered it again. | 13.1, 21.2 s | 1.62x |
| `random_walks` | 6.7x | Twelve rounds, each of which replayed the ones before. | 28.3, 10.6 s | 0.38x (a) |
| `order_totals` | did not end | Sleeping threads kept the buffers; zeroing a grown table made it a tile; its scout took the rehash's path. | 6.9, 38.7 s | **5.64x** |
| `triangles` | did not end | Merges. See [indexed gathers](sections-indexed-gathers.md). | 13.8, 15.8 s | 1.15x (b) |
| `linear_join` | did not end | Compare-and-swap on a table that is not resident. | 1.9 s, over 30 | **did not end** (b) |
| `star_join` | did not end | A call into the C++ library at every insert, and a destructor that walks a list. | 2.8 s, over 30 | **did not end** (b) |
| *The six* | | | | |
| `radix_join` | did not end | A partition's rows rise in long steps. The mend for `filter_sort` had been too narrow. | 4.9, 8.3 s | 1.68x |
| `multi_join` | did not end | A flattening iterator. See [scouts](pass-scouts.md). | 30.7, 18.7 s | 0.61x (a) |
| `pivot` | 4.0x | Nothing but the cost of a gather that stores. | 8.1, 24.4 s | **3.03x** |
| `index_join` | did not end | Searches of 23 steps, which overflowed the trace. | 7.9 s, over 30 | **did not end** (b) |
| `word_groups` | did not end | Comparisons of strings; a rehash's scout that ran on through garbage. | 8.1 s, over 30 | **did not end** (b) |
| `components` | did not end | Millions of vectors that grow by `push`. | 10.9 s, over 30 | **did not end** (b) |
| *Of the first ten* | | | | |
| `bfs` | 15.7 s against 3.9 | Lists, in chunks of 64 vertices. | 12.4, 13.7 s | 1.10x |
| `mutual_friends` | did not end | Merges. | 15.2, 19.7 s | 1.29x |
| `chained_join` | did not end | Chains, in chunks of 2,048 rows. | 12.5, 18.3 s | 1.46x |
| `asof_join` | did not end | Eleven rounds for each chunk of 512 rows. | 11.2, 49.2 s | **4.40x** |

(a) Do not believe these. Both all-local runs wait for dependent loads from memory, which the other cores were saturating. At 1 GiB, against its
quickest all-local run, `random_walks` took 2.2x. All the ratios here are flattered in this way, by an unknown amount.

(b) At 1 GiB with 100 MiB local, against the quickest all-local run that we saw, with a limit of 30 s, on commit e89a273.

**Lenders need their own cores.** With 12 of them on 4 cores, `bfs` took 1.29x, but `chained_join` 4.00x: a program that is bound by round trips
waits for the slowest lender to be scheduled. At ordinary priority it is worse, for each poll yields the core to any idle job.

## Dynamic chunks

A thread cannot know its next chunk, so look-ahead ends with each. Around a rewritten nest, OpenMP's chunks now grow by a whole factor, to about
65,000 iterations, while each thread still gets 32. That gained less than we expected, as LLVM's runtime mostly hands a thread neighbouring chunks
anyway: the search of `bfs` at 1 GiB took 1.41 s against 1.59. With chunks four times as long `pagerank` gained nothing (7.9 and 7.1 s, against 7.0 and
7.1), so its own are left as they are. The fuzzer's programs do not use OpenMP; a snapshot and the corpus test this.

Chunks that a program counts out by itself cannot be merged, for no other thread may be kept from them. That is what holds `asof_join` back.

## The misses

- `asof_join` waits for half of its time, at about 200 µs a round. Wider lines would save two or three rounds of eleven, for more bytes than they are worth.
- `order_totals` and `pivot` are bound by instructions. Each thread reads every row and keeps a quarter, so the scout repeats a branch that no processor
  predicts; and each update is hashed, fetched, marked, copied and sent twice.
- `index_join` fetches 16 lines for each search, and is bound by the lenders.
- `word_groups` gave the right answer at 512 MB in 200 MiB. In a tight budget it still faults; the cause is not known.
- `linear_join`, `star_join` and `components` use slivers. The first two got through their builds in 9 and 27 s, against 0.3 and 0.6 s.
  That was before the last mends to slivers: [cache-slivers](cache-slivers.md) has later figures.

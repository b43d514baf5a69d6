# Chains in Python's libraries

Most stand-ins that this page describes [have since been deleted](driver-python-exactness.md). 1a2f8d8f has them.

**The problem.** With [tuned packages](driver-python-packages.md), `argsort`, `searchsorted` and igraph's PageRank still did not end. Twenty steps of ordinary nightly jobs were then written, and twelve
were run on 12 million rows with 128 MiB local, with packages that had not been tuned on them. Five had not ended after 20 s: two sorts, a rank, a pivot and connected components.

Most of these are chains: the next address depends on the last load, or on a branch that depends on it. No slice runs ahead of that, and the general tier still pays a round for a few steps.

| Option | Verdict |
|---|---|
| Teach the pass each of them | A vectorised quicksort, Tarjan's search and a shuffle have nothing in common, and each rewrite would serve one function |
| Give each a better algorithm | Its ties or its rounding would differ from the wheel's, and that is a wrong answer |
| Have the recipe reach **the same result** by sweeps and gathers | **Chosen.** The training compares ties, NaNs and extremes with the installed package after every tuning |

The price is code that knows a library's insides. An edit that no longer matches its source changes nothing, and the two that copy an algorithm move by move apply to one version each.

## What each does, and gains

One run each on a crowded machine: the job on two cores, four lenders on three. Every run gave the stock answer. numpy's rows are `bench/python/operations.py --mb 1024` with 120 MiB local.
**Some of these are also quicker than the wheel all-local, so a ratio under 1 is no merit of far memory.**

| Operation | How | Stock, all-local | Tuned, far |
|---|---|---|---|
| `argsort` | The same partitions, on a copy of the keys too | 4.8 s | 5.5 s |
| Stable `argsort`, `lexsort`, times | numpy's own direct sorts, [on pairs](../crates/driver/recipes/numpy_orders.hpp) of key and index | 8.1 s | 10.9 s |
| `searchsorted` | 65,536 keys halve their ranges together, first in a sample. A sweep first checks that the table is sorted | 25.3 s | 8.0 s |
| `unique` of integers | Declines the set of linked nodes if the caller will sort anyway | 85 s | 2.5 s |
| `permutation` of 12 million; `DataFrame.sample` | The same draws, a block at a time, and then the swaps | 0.7; 0.9 s | 2.4; 3.7 s |
| scipy's undirected components, with the graph's construction | Sets are merged in one sweep, and numbered by their first vertices | 3.1 s | 3.4 s |
| igraph's PageRank, at 2 GiB with 220 MiB local | Tarjan's order, from three unseen neighbours of each vertex, which sweeps renew | 3.8 s at half the size | 27.7 s |
| pandas' merge on integer keys, with 200 MiB local | A key beside its value, and a rehash in blocks. Not measured apart | 4.4 s | 16.9 s before, and 12.8 s just after. Later runs took 6.8 to 23 s |
| pandas' `rank` of 12 million | The values are gathered into order first, and the ranks scattered afterwards | 3.1 s | 5.0 s |

What is left of PageRank is mostly its iterations, which stream 21 GB: 7 s at the 3 GB/s that these cores move.

The sorts hold 8 to 24 more bytes for each key while they run. If those cannot be had, numpy's own code runs.

## Whole scripts at 4 GiB and 8%

Commit d64ac197, on a quiet machine of 32 EPYC cores. Each job had two cores, and four lenders on four more; the jobs ran side by side, and memory was not warmed. All four packages were tuned in 208 s,
on `pandas_orders` at a tenth of the size. So **the other three scripts were not tuned on**. Each run had a new seed, and every far run that ended gave the stock answer.

| Script | Stock, all-local (s) | Tuned, far (s) | Slowdown | Mark |
|---|---|---|---|---|
| `pandas_orders` | 21.1, 20.8, 23.2 | 37.3, 38.1, 40.3 | 1.74-1.83x | 2x |
| `scipy_pagerank` | 45.0 | 72.2 | 1.60x | 2x |
| `pandas_many_to_many` | 2.6, 2.4, 2.9 | 10.8, 10.8, 13.2 | **4.2-4.6x** | 3x |
| `igraph_pagerank` | 106.0 | Stopped at 120, by too short a limit | | 3x |
| The same, far on the crowded machine, where it was tuned on no script | | 163.6 | About 1.5x, across two machines | |
| `bincount` alone | 2.06 | 18.7 | **9.1x** | 4x |
| A group-by alone | 9.6 | 31.0 | 3.2x | 4x |

**The many-to-many merge was still slower tuned,** until [packages chose by the budget](driver-python-budget.md). The stock wheels take 8.0, 8.7 and 9.6 s on far memory. Most of the difference is in the merge: 5.7-6.9 s against 3.8-4.5.
Our guess is that a tuned loop sends its output from its own thread, where the pager has threads to do that. At 2 GiB the gathers moved little. All-local, the tuned packages take 4%, 21% and 14% longer there.

With a lender killed and 192 MiB local, these suites end as the stock wheels' do locally: pandas' `groupby`, `reshape`, `libs`, `algos`, `take` and `sorting`; numpy's `lib` and `random`, and five files of its `_core`;
scipy's `csgraph`; and igraph's. **All of `_core` in one process crawled**: it had done 7% after six minutes, and was stopped some minutes later. The file that it was then in takes 11 s alone. The stock wheel [crawls too, and did at e301a37](paging-side-by-side.md#two-suspected-regressions).
numpy 2.2.6 and pandas 2.2.3 also tune, and pass the training's comparison.

## What failed

- **Tuning the sorts themselves.** The merges got tiles, and the stable `argsort` took 42 s, against 10.9 s by page faults. Now only the gather of the keys is tuned.
- **A search's levels as one nest.** Its probes got no gather, and it made 313,000 faults before it was stopped. One level is now a function of its own.
- **A wrong guess about igraph.** Its depth-first search was only one cause. Without that, PageRank at 2 GiB still took 76 s. The governor had tried the general version of a loop over components, and could not
  leave it within the one giant component: 17 s.
  That loop is now flat. We also guessed that threads which took turns of 64 vertices each streamed all the edges, and gave them long turns. The bytes did not change, and the two edits were not timed apart.
- **A rehash's scatter was planned as 5,900 appends.** We blamed the training's regular keys, but random ones did the same: most keys keep their order, and the profiler counts a store up to 256 bytes
  further on as an append. The recipe now stores downwards. The planner still makes this mistake for other programs; the profile would need the length of the gaps.
- **Grafting igraph** [as numpy is](bugs/tuned-numpy-differs-from-its-wheel.md). Its wheel is built with LTO, so functions are inlined and cloned across files. pandas' wheels have no symbols.

## Still chains

scipy's strong components, depth-first order and Dijkstra's heap; igraph's other searches; shuffles of rows in place; `Generator.choice` without replacement; and anything on Python objects.

## Do the other packages differ from their wheels?

pandas' four modules, scipy's and igraph are still compiled whole by clang. 550 cases of group reductions, ranks and sparse arithmetic on zeros, infinities, NaNs and extremes, in eleven types, gave the wheels'
values and warnings. So did 248 seeded generators and methods of igraph, but for two errors: in the one that was read, the message names the next line of igraph's source.
numpy's training also agrees with AVX-512 switched off, and with AVX2 off too.

# Tuned packages give the installed packages' results

## The problem

Tests from outside found twelve bugs in `farside tune --packages` at 1a2f8d8f. Ten had one of two causes.
Recipes put code of ours in a library's place, on any version, and [scripts could tell](bugs/python-stand-ins-can-be-told-from-their-libraries.md).
And a second build of the same source [is not the same program](bugs/rebuilt-python-package-rounds-otherwise.md).

## The options

| Option | Verdict |
|---|---|
| Mend each stand-in | No. Nine bugs were in classes, chunks, cached flags, locks and pickling, and a library shows far more state than that |
| Compare the script's output under both builds | No. The small input need not reach the corner, and scripts print times |
| Refuse bitcode with `fast` or `contract` flags | No. The wheel's makers may have used flags that its source does not name |
| Refuse a wheel whose machine code has floating-point instructions | No. It leaves the order in which arguments are evaluated, `#ifdef`s, and the libraries that the build found |
| Use a rebuilt function only where it has one right answer, on a version whose source we have read | **Chosen** |

## What remains, and why it is exact

| Package | Rebuilt | Why the bits are the wheel's |
|---|---|---|
| numpy 2.4.6 | Indexing, `take`, `put` | They only move items |
| | `ufunc.at`, `bincount` | One operation for each item. If that is a NaN it survives, as in the wheel |
| | Stable `argsort`, `searchsorted`, by code of ours | A stable order and a place in a sorted table are unique. An unsorted table, or no room, goes to numpy's code |
| scipy 1.17.1 | Conversions, selections, searches, spanning trees | They move and compare |
| | Real products | IEEE 754 fixes all but which NaN survives. An output with a NaN is computed again by the wheel |
| | Undirected components, by code of ours | They are numbered by their first vertices, which is unique |
| pandas 3.1.2 | Hash tables, joins, takes, groups' indexers and extremes | They return no float that they have computed |
| | The layout and growth of tables of numbers, by code of ours | Only the keys' places change, and pandas never walks such a table. Tables of objects now keep pandas' code, as their `__hash__` could see the order |
| | Groups' sum, product, mean and variance | With `skipna` and no mask, no NaN of the input is an operand. Other floats, and complex numbers, go to the wheel |
| Any that was built with `farside-cc` | Nothing | It is tuned from its own bitcode, like any library |

## What went, and what that costs

1a2f8d8f is the last commit that is known to have all of these. [Two](driver-python-chains.md) [pages](driver-python-budget.md) have the times with and without each; they were not measured again.
"Thrashes" means a round trip for each item once the data exceeds the budget, as with the stock wheel.

| Deleted | With it | Without it |
|---|---|---|
| pyarrow's functions on text | 3-4x | Thrashes |
| pandas' tables by partitions, and its index's engine | 1.5-4x | A merge was 2.8x, `map` and `value_counts` 9x or more |
| pandas' choice of the wheel's code for data that fits | As the stock wheel | `pandas_orders` was 2.4x against 1.6x, and `pandas_many_to_many` 3.8x against 2.7x |
| pandas' `rank`, groups' `count`, and their rebuilt `cumsum`, `cumprod`, `quantile`, `skew` and `kurt` | 1-2x for the first two | Thrashes |
| numpy's default `argsort`, `argpartition`, `unique` and shuffles; `matrix[index]` by `take` | 1-4x | Thrashes. `kind="stable"` and `take` are still tuned |
| numpy's updates by ranges | `bincount` in 1.5 s | 3.8 s |
| scipy's strong components and `dijkstra` by sweeps; its complex products | Over 7x for `dijkstra` | Thrashes |
| All of igraph | `igraph_pagerank` at 1.5x | Thrashes |
| Rebuilding any other package from its source | Never measured on a real package | The user builds it with `farside-cc` |

**igraph is the largest loss.** Of 177 calls, its build by clang differed from the wheel in six, all with NaNs among the weights. It also brought a second OpenMP runtime.
A graft as for numpy was looked into. The wheel is built with LTO, so PageRank's random pass over the edges lies inlined in one function with the calls of its OpenMP solver, and cannot be replaced alone.
And its speed rested on an imitation of Tarjan's order, which tests supported but nothing made exact.

Single runs afterwards, on a crowded machine, at 768 MiB with 160 MiB local: a group-by took 12.9 s (2.0 s all-local), and a merge 19.2 s (3.7 s).
`add.at` on doubles took 8-9 s, where the old build without its ranges took 5.3 s. Its first fix fixed the operands' order by inline assembly. That was exact, but the loop's gather then missed and was dropped, and it took 19 s.

## Versions

Only one version of each was listed at first, as each edit names lines of that source. [Three more](driver-python-parts.md#counts-and-groups-by-parts) came later. `tests/numpy/check --tuned` runs the packages' own tests on them,
with `TUNED_NUMPY_ALL_SIZES` set, so that every threshold is zero. [Later recipes](driver-python-parts.md) won back the default `argsort`, `unique`, and tables by partitions.

These were each left alone with the message, and gave the stock answers in a job: numpy 1.26.4, 2.0.2, 2.1.3, 2.2.6 and 2.3.5; pandas 2.0.3, 2.1.4, 2.2.3, 2.3.3 and 3.0.6; scipy 1.13.1 and 1.16.3.
Those jobs also had igraph 0.11.9 and pyarrow 16.1.

Tuned pandas had once failed 27 of its own tests, on the wording of errors for indexers of three dimensions, with no stock run beside it. Its tests of indexing now all end as they do locally.

In one run of `tests/numpy/check --tuned`, all 93,521 tests that passed locally did so on far memory, and no outcome differed. numpy's `_core` was run in 320 MiB, as its first run was spoilt by a rebuild of the tools.
**That part failed the check all the same: its peak was 2.3 MiB over the budget.** Its log names a child process with 49.5 MiB that could not go to the lenders. [That is mended](bugs/children-take-a-full-job-over-its-budget.md), and [every part has run again](long-checks.md#every-part-at-ee383114-and-after).

## Other versions

A test from outside, at 0e2a4fd6, with Python 3.11 and the published wheels unless the table says otherwise. *The folder* was tuned for the three listed versions. Each job ran in 160 to 200 MiB, and was compared with a local stock run.

| numpy | pandas | scipy | Other | `tune --packages` | Job with the folder |
|---|---|---|---|---|---|
| 2.4.6 | 3.1.2 | 1.17.1 | | all tuned, twice (9-10 min) | right, but for the bugs below |
| 1.26.4 | 2.0.3 | 1.13.1 | igraph 0.11.9, pyarrow 16.1.0 | three left, with messages | three warnings, right |
| 2.1.3 | 2.2.3 | 1.16.3 | igraph 1.0.0, pyarrow 27.0.0 | likewise | likewise |
| 2.2.6 | 2.3.3 | 1.15.3 | | likewise | likewise |
| 2.3.5 | 3.0.6 | 1.17.0 | | likewise | likewise |
| 2.0.2 | 3.1.1 | 1.14.1 | | likewise | likewise |
| 1.26.4 | 2.1.4 | 1.17.1 | | not run | tuned scipy, two warnings, right; 353 random cases equal |
| 2.0.2 | 3.1.2 | 1.17.1 | | not run | tuned pandas and scipy, right; 2,500 cases equal |
| 2.4.6 | 2.3.3 | 1.16.3 | | not run | tuned numpy, right; 2,500 cases equal |
| conda 2.4.6 | pip 3.1.2 | conda 1.17.1 | the cache has no conda pandas 3.1.2 | numpy and scipy left, with messages | tuned pandas, two warnings, right |
| 2.4.6 | 3.1.2 | 1.17.1 | Python 3.14t | numpy and pandas tuned; scipy's build failed | own folder: 4,000 cases equal; threads right |
| 2.3.5 | | 1.17.1 | Python 3.12; 3.14t | scipy's build failed; on 3.14t with numpy pinned it is tuned, and turns the GIL on | |
| 2.3.5 | | | own builds of bitarray 3.13.2, fast-histogram 0.14; fastremap's wheel | the two tuned, the others left with messages | own folder: right |

igraph 0.11.9 and 1.0.0, and pyarrow 18.1.0 and 27.0.0, were left alone, and their jobs were right. About 20,000 random operations outside a job, and 1,100 in jobs that paged, matched the stock wheels.
That test found seven bugs in the tuning and the folder, which [the list](bugs.md#tuned-python-packages) has. Its remarks led to three more changes: idle packages are named too, a Cython module's `__loader__` is the usual one, and an extension that uses `$ORIGIN` is not copied.

## Again at ee383114

| numpy | pandas | scipy | igraph | pyarrow | `tune --packages` |
|---|---|---|---|---|---|
| 2.4.6 | 3.1.2 | 1.17.1 | 1.0.0 | 27.0.0 | The first three are the folder's |
| 1.26.4 | 2.0.3 | 1.13.1 | 0.11.9 | 16.1.0 | All five left, and named |
| 1.26.4 | 2.1.4 | 1.14.1 | 0.10.8 | 18.1.0 | Likewise |
| 2.0.2 | 2.2.3 | 1.15.3 | 0.11.9 | 21.0.0 | Likewise |
| 2.1.3 | 2.3.3 | 1.16.3 | 1.0.0 | 24.0.0 | Likewise |
| 2.2.6 | 3.0.6 | 1.16.3 | 1.0.0 | 26.0.1 | Likewise |
| 2.3.5 | 3.1.1 | 1.17.0 | 1.0.0 | 27.0.0 | Likewise |

In each row three scripts gave the stock answers with the folder, both outside a job and in 320 MiB, where they fetched 120 to 590 MB. They were `numpy_sort`, `pandas_orders`, and one that uses all five packages:
unsigned indices, groups by two columns, a sliced index, pickled text, sparse products, components, PageRank and a forked worker.

**A bare node** was a root folder with only Debian's Python and its libraries, `libstdc++`, the stock packages, Farside's wheel, and a copy of the folder in another place. The last script loaded 12 files of the folder there, paged, and was right.
With two tuned extensions emptied it warned of each, and was right. numpy's OpenBLAS is loaded once, with the folder as without it.

With a folder tuned anew at 8974c3cd, all sixteen of the given Python jobs were right, at 400 MB in 384 MiB, and the nine first reproducers passed.

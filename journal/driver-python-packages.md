# Tuning published Python packages by one command

Most stand-ins that this page describes [have since been deleted](driver-python-exactness.md). 1a2f8d8f has them.

One random pass in a stock wheel costs a round trip for each element, and no pager can mend that. numpy, scipy, pandas and igraph build with
our compilers, but that took a checkout, a whole build of each package (scipy's wants Fortran and a BLAS), and a training run that met every type.
`farside tune --packages` is the answer. [Its steps](../crates/driver/src/packages/mod.rs) and [its recipes](../crates/driver/recipes) are short.

Every figure here is **one run on a crowded machine**, unless a range is given: the job on two cores, and three or four lenders on three more.
All-local times varied by up to five times between runs, so the ratios are rough. Every run that ended gave the stock wheels' answer. Nothing was run at 4 GiB.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which extensions? | Those of a recipe, if loaded. Any other by sampling a local run, each sample weighted by the pages touched | A rehearsal on far memory: it would stall in the first random pass |
| How to fetch source? | `pip download --no-build-isolation --no-clean` where no build system is installed: it unpacks, and then fails | A plain `pip download` builds scipy just for its metadata |
| What is in the folder? | Only the extensions, and a `sitecustomize` that redirects them while the installed `RECORD` has the same hashes | A copy of each package would hide an upgrade |
| The same answers? | numpy [keeps its wheel's machine code](bugs/tuned-numpy-differs-from-its-wheel.md) for arithmetic, and nothing is contracted. The training's digests, with every floating-point ufunc's, are compared with the stock package's after each tuning | The system's BLAS rounds otherwise |
| Several profiles? | Each is planned alone, and the plans are [layered](../crates/plan/src/planner/layers.rs) | In a merged profile, the largest heap makes the others' tables look tiny |
| Rows of any length? | [Cut into pieces](../crates/pass/src/rewrite/copies/rows.rs) of 2, 8, 32 or 128 bytes, chosen at run time | A record size set at run time touches every margin that assumes 256 bytes. It was not built; it would save the 20% that overlapping pieces fetch at 320 bytes |

All four packages together took 476 s on five cores: 191 s to fetch and build, and 285 s to tune. Only the first part is cached.

## What failed on the way

- **Training tables looked small.** A 4 MiB array was 3.4% of igraph's training heap, so it was planned as a moving tile, and the graph's construction did not end in 33 s.
  With the training's heap taken as 8 MiB, it took 20 s. That also made gathers of numpy's dispatch, so loops that hardly ran are dropped.
- **Sweeps in a library must not be planned.** `%` was trained out of place and got a write-combining buffer. Without the governor, another script spent 13 s in the runtime
  there before it had filled one array. With plans from `pandas_orders`, the many-to-many merge took 3.5-4.1 s, and without their sweeps 2.1-2.3 s.
  It has a price: that script's filter and group-by went from 1.7-2.1 s to 2.2-2.4 s, and `pandas_orders` from 17.9 s to 19.4 s (at a later commit, and tuned on the other script). 9e0dfa4e keeps the user's sweeps.
- **pandas' tables never grew in the training,** and grow by kicking keys out in place. A group-by was stopped at 20 s, in page faults. Trained, and with a rehash into
  new arrays, it takes 8.6 s. The two were not measured apart. A growing table now holds half as much again for a moment.
- **igraph sorts edges by linked lists,** and a hub's list is one chain: at 2 GiB, 324,000 single fetches in 23 s, and no end. Its recipe puts two counting sorts in that place.
  **That changes the algorithm, and halves the all-local time too** (16 s to 7.8 s). Sparing the index of vertices a load of its own output went with a fall from 20 s to 10 s.
- **One store that straddled two lines ended a scatter for good:** it opened a view of the whole object. The test of rows made 1,470,000 rounds, and now makes under 100,000.

## Where it stands

| Job | Peak, budget (MiB) | Stock, all-local | Tuned, far |
|---|---|---|---|
| scipy: CSR from unsorted edges, and PageRank | 2,048, 200 | 12.9 s | 24.1 s |
| pandas: orders merged and grouped | 2,048, 200 | 7.4-11.0 s | 17.0-18.4 s |
| pandas: many-to-many merge | 2,048, 200 | 0.7-3.5 s | 4.6-4.9 s; **the stock wheels take 3.3-4.2 s far** |
| igraph: load, and PageRank | 1,024, 130 | 16.1 + 4.1 s | 10.2 s, and **PageRank stopped at 53 s** |
| `table[index]`, int32; `take`, int16 | 1,024, 120 | 1.35; 0.79 s | 1.17; 1.28 s |
| Rows of 12 bytes by index; of 320 bytes by `take` | 1,024, 120 | 3.4; 0.09 s | 1.5; 0.78 s |
| `table[index] = values`, float32 | 1,024, 120 | 0.26 s | 1.46 s |
| `bincount`; `add.at` | 1,024, 120 | 0.26; 0.36 s | 2.7; 2.8 s, or 61 ns an update |
| Group-by; merge, on integer keys | 1,024, 160 | 1.5-2.5; 2.3-3.1 s | 8.6; 16.6 s |

The single operations are those of `bench/python/operations.py`. The rows for scipy, single items and updates were measured before sweeps were dropped.
The roofline of the 320-byte rows is the link: 1.5 GB must cross it, in and twice out, which is 0.78 s at the 2 GB/s that they reached. `matrix[index]` beats
all-local because numpy's recipe sends it to `take`.

## What comes next

[Sorts, searches and igraph's PageRank](driver-python-chains.md) and [random updates](sections-former-sets.md) came next, and have pages of their own.

1. The many-to-many merge [is still slower tuned](driver-python-chains.md#whole-scripts-at-4-gib-and-8) than stock.
2. The merge's probes still miss 7,400 times, at a round each.
3. Not measured: `matrix[index] = rows`, text keys (pyarrow's code), scikit-learn and NetworKit. pyarrow, DuckDB and polars are left alone; [the engines](plan-engines.md) were tried earlier, and pyarrow not at all.

## Attempts to break it

**Broke:** [an ended tuner left processes behind](bugs/ended-tuning-leaves-processes-behind.md), and [scipy's recipe ignored a failed compiler](bugs/scipys-recipe-ignores-a-failed-compiler.md).

**Differs from the wheel.** 180,087 cases of indexing, ufuncs on special values, casts and sorts with ties were compared in numpy 2.4.6, all-local: values, strides, flags, errors and warnings.
The training's digests saw none of these four differences. [They have since been mended](bugs/tuned-numpy-differs-from-its-wheel.md).

| Case | The wheel | Tuned |
|---|---|---|
| NaN or a value out of range, cast to `uint32` or `uint64`; both warn | NaN gives 2^63 as `uint64` | 0 |
| `fmax` and `fmin` of 0.0 and -0.0 | Either zero, by the place in the array | Sometimes the other |
| A `float32` remainder whose quotient overflows | No warning | The same value, with warnings of overflow and of an invalid value. The build does so before it is tuned |
| `matrix[:, None][index]` | | Another stride for the axis of length 1, from `take` |

**Held:**
- pandas 3.1.2's growing tables, in eight types (1.5 million keys in two of them), and igraph's order of edges in 1,500 multigraphs with deletions, were the same as the wheels'.
  pandas 2.2.3 takes every edit, but was not built. Nor was any other version.
- Rows of 0 to 65,537 bytes gave the stock build's sums on far memory: on three threads, overlapping, across the edges of lines, and read back at once, with one lender paused and another killed.

**Slow:** if a loop was trained on two matrices and then moves rows within one, it makes about a round for each 128-byte piece. Without the governor, such a loop over rows of 4,097 bytes had fetched about 10 GB
when it was stopped after four minutes. The widest rows were therefore checked with at most 100 such moves. It was not tried with the governor. [That has since been mended](sections-tangles.md).

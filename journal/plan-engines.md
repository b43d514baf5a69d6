# Tuning query engines: hundreds of short loops on one site

## The problem

`scripts/tune-package` builds DuckDB's Python package from its source distribution and tunes it. The first time, the tuned engine took
**104 s to load the tables that the untuned one loads in 10**. The plan had rewritten 480 loops. Each runs over a batch of about 2,000 rows, and
97% of the heap came from one site, so the scratch vectors of a batch looked just like the tables. Every batch then started tiles, streams and
write buffers afresh, mostly for memory that had never left.

All figures are from 8-core machines, with 4 threads and 4 lenders. Runs there vary by 10-20%.

## Telling objects apart by use

| Option | Verdict |
|---|---|
| Name sites by deeper call stacks | It cannot work under an allocator such as jemalloc, where the one site is an `mmap`. Nor does it help a loop that reads a table in one call and scratch in the next. Not built. |
| Leave it to the governor | It has 480 nests to learn about, one trial at a time, and the load was over before it had. |
| **Simulate a small cache while profiling, and count each access's misses** | Chosen. Only a step to another page is looked up. |

The [simulation](../crates/profiler/src/recency.rs), which [is now the pager's](rules-of-the-planner.md), counts *lone misses*: those that read-ahead would not cover. In DuckDB they single out the
probe and the insert of the hash join. A loop over a batch [gets a section](../crates/plan/src/planner/batches.rs) only if it has eight of them in each batch, or sweeps on for a megabyte.

| Design, on DuckDB without jemalloc, at 8 GiB in 655 MiB | Load | All |
|---|---|---|
| Untuned | 9.8 s | 29 s |
| 1. A section for every pattern | 104 s | not done in 120 s |
| 2. None for a loop with under one lone miss in 512 accesses | 42 s | not done in 60 s |
| 3. None under eight lone misses in a batch | not done in 60 s | |
| 4. And the callees of a nest that shares do not all share too | 9.0 s | 47 s |
| 5. And a page that a fault has mapped is reached without a lock (under `perf`) | 10.7 s | 37 s |
| **6. And no nest is planned for the shared cache** (two runs) | 9.3 s | **29, 33 s** |
| The same without general versions (two runs) | 9.6, 11.9 s | 30, 31 s |

Design 3 showed how far one site carries a decision. One nest used the shared cache, a call through a pointer might reach any function that touched the site, and so
the whole engine was sent through sectors. Design 4 showed that such an access took a microsecond if its page was mapped but its line was not. That is now
mended for all programs. In the end the shared cache lost anyway: the next loop faults on the lines that this one has shared.

These rules hold only for a *pipeline*: a program with at least 32 functions that loop over batches. We first applied them everywhere, and they changed the plans of
`join` and of several corpus programs, whose few short loops keep their buffers from one batch to the next. We did not time those plans. Of 81 programs in `bench/`, none has more than 7 such functions;
`polars_join` has 9, DataFusion 69 and DuckDB 83.

## Twins that LLVM could not compile

The general tier had taken SQLite's tuning from 75 s to over seven minutes. The twin of its interpreter had 208,000 instructions, and the time went into
the SLP vectoriser and the register allocator. DataFusion's tuning was stuck in the vectoriser too. Now the vectorisers skip twins;
a [very large twin](../crates/pass/src/rewrite/general/bulk.rs) keeps its values in stack slots and calls its checks; and calls in a function that hardly ran are not forcibly inlined.

## Where we stand

Every run that finished gave the right answers. Each entry is a run. DuckDB was tuned on `bench/tpch-training`, and measured by `bench/slowdown tpch_duckdb --mb 8192 --lenders 4`.

| Case | Mark | Result | |
|---|---|---|---|
| DuckDB, tuned, built without jemalloc | 2x | 3.7x, 3.7x (35 and 31 s) | Missed |
| DuckDB, tuned, built as published | 2x, and no slower than the stock wheel | Not done in 12x, twice | Missed |
| DuckDB's stock wheel | 3x | 4.4-5.0x [earlier](cache-engines-by-faults.md). Now 44 and 57 s on a machine that its lenders nearly filled; with smaller lenders, not done in 12x, three times | Missed |
| polars, tuned | 2x | Not built | Missed |
| `polars_join`, at 4 GiB | 2x | 2.30x, 2.33x | Missed |
| DataFusion, tuned, at 3.4 GB in 270 MiB | 3x | 4.4x, 5.1x, 5.8x of the stock build's 3.1 s. Design 5 took 2.5x, in one run. Untuned, in 250 MiB, it had not loaded in 15x | Missed |
| SQLite, tuned, at 2.4 GB in 250 MiB | 3x | 2.6x, 3.2x; untuned 2.5x, 2.7x | About met, but tuning gains nothing |

The marks for tuning are for 16 cores. We measured on 8, so those on 16 are not known.

| | Tuning (mark: 300 s and 12 GB; SQLite 60 s) | Our build | Stock build (mark: 1.5x) |
|---|---|---|---|
| DuckDB | 356 s, 2,090 CPU s, 8.3 GB | 406 s | Not measured |
| DataFusion | 631 s, 3,560 CPU s, 8.8 GB | 684 s beside other work; 3,580 CPU s | 334 s; 2,560 CPU s |
| `polars_join` | 94 s, 4.3 GB | 129 s | 87 s |
| SQLite | 111 and 127 s, 2.7 GB | | |

DataFusion's tuning spends 435 s compiling code that never ran, and 90 s importing callees. SQLite's spends 60 s on one core, on its interpreter and that function's general versions.

### Where the time goes

- **DuckDB** spends its time on faults in loads and scans, not in probes. It reads 20 GB, 97% by faults, and writes 40 GB to two copies, for a heap of 8 GB. Loading alone takes 9 s,
  which is more than the whole job does all-local. Each block of 256 KiB costs two faults, and no loop knows which block comes next. So 2x needs fewer bytes and cheaper faults, not more sections.
- **With jemalloc** an object is a mapping that holds many unrelated blocks. The tuned engine thrashed in the probe of a join, which had no gather in that plan. We did not find out why not.
- **The stock wheel** maps 10 GB. When the lenders refused a mapping, jemalloc went on with `sbrk`, which is local, and the job exceeded its budget and thrashed. `bench/slowdown` gave four lenders
  too little for that, and now gives them more.
- **DataFusion's** slow runs spent 27 s of their threads' time in one runahead slice while making the tables, where the quick run spent 5 s. The governor had also changed between them; we did not separate the two causes.
- **`polars_join`** spends 28 s of its threads' 64 in runahead slices, 23 s of that in one.
- **SQLite** reads 28 GB and writes 62 GB whether it is tuned or not. Its join, which sorts a linked list, takes two thirds of the time.

### polars

Its source distribution pins a nightly toolchain, and its default features include `nightly`. It also patches three crates to Git revisions, which we could not fetch. With that feature off it might build on stable Rust; we did not try.

### What a user would do instead

DuckDB answers the same reports [straight from the files](../docs/start/python.md#how-fast-it-is-and-when-to-do-something-else) in 5 s, within the same cap. That is six times as fast as the tuned engine on far memory, and needs no build.

# Dead and refused jobs, as an operator sees them

## The problem

A study of a data engineer's night, at 902e5cdf, found four things hidden.

| Seen | Now |
|---|---|
| A dead compute node's job blocked another's reservation, while `doctor` said that all was well and no example alert fired | `doctor` names a job that has no lease, keeps memory, and is heard by no lender, with the cure. Lenders count such jobs in `farside_lender_silent_jobs`, for the alert `FarsideSilentJob` |
| Afterwards `--history` showed only the rerun | Whoever gives a job up lists it, as `silent`: a rerun, or `farside cancel` |
| `TIME` was 29 s for a step that takes 7 | `QUEUED` and `TIME` are apart. In JSON `seconds` keeps its meaning, beside `queued_seconds` |
| A job that was refused 3 GiB showed a peak of 80 MiB, and ended with its program's 1 or 134 | `WANTED` is what it would have had. It is `null` in JSON if nothing was refused, which tells a full cluster from a bug |

## The exit status stays the program's, unless it asks

| Option | Against it |
|---|---|
| End with 75 if the program fails after a refusal | A refusal is the language's own, and programs handle it and choose their status. Some probe with a vast mapping, and fail later for another reason |
| An option that ends the job with 75 at the first refusal | Chosen, as `--exit-if-full`. A quota, a `ulimit` or a size beyond the addresses still fails in the language's way, as a retry would not help |

A job whose memory goes to another's request, after `--job-grace`, still leaves no entry.

## A frame of one row reserved 1.1 GiB

pyarrow's mimalloc maps an arena of 1 GiB at its first use, and lenders reserve all that is mapped. The job's peak for a pandas frame of one row, with pyarrow 27:

| Environment | MiB |
|---|---|
| As it is | 1,120 |
| `MIMALLOC_ARENA_RESERVE=32MiB` | 160 |
| `MIMALLOC_ARENA_EAGER_COMMIT=0` | 98 |
| `ARROW_DEFAULT_MEMORY_POOL=system` | 96 |

| Cure | Against it |
|---|---|
| `farside run` sets one of those | A job's environment is its caller's, and a test holds that. Setting it for Python alone would be a rule for one program |
| Reserve `MAP_NORESERVE` mappings as they are touched | That overcommits: a store could fail |
| Answer a job's reading of `/proc/sys/vm/overcommit_memory` with 2, which is true of far memory | mimalloc should then commit on demand, as in the third row. But so would jemalloc, at a cost to polars and DuckDB that has not been measured |

The last was built, [for mimalloc's way of asking](../crates/runtime/src/system_calls/overcommit.rs) alone, so jemalloc behaves as before. That rests on how two libraries spell an `open`; if either changes, only room or time is lost.
What committing on demand costs was measured with the third row's variable, on a join of 1 GB from Parquet with 300 MiB local, two runs each:

| | Reserved | Reading the Parquet | The whole job |
|---|---|---|---|
| A whole arena | 1,608 MiB | 0.89, 0.92 s | 6.60, 6.47 s |
| On demand | 1,238 | 1.04, 1.06 | 6.49, 6.67 |

## What stays as it is

- **A slab with one living line stays its job's.** Giving back part of one needs a lender to punch holes in a copy, and the job to ask for each again, in repairs and promises too. Moving the lines is ruled out, as sections read the lenders without a lock.
- **A reservation needs more room than an allocation.** Its margin is what lets it outlive a lender, so the bug's report is a price.


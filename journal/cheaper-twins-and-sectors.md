# Whole blocks, episodes outside locks, and cheaper sectors

**Problem.** In [twenty-five programs](where-twenty-programs-lose.md), loops that run on twins and sectors lost more seconds than any other kind.

**They gained 13% to 28% in four programs, and nothing in three. The marks of 2.5x and 6x are still far away.** No instruction of the runtime has 3% of the samples, so only doing less can gain more.

## The budget

Processor seconds of 72056f73 at 2 GiB, with 4 threads, on crowded cores. `care_pathways` was stopped after 60 s.

| | Twins' calls | The program and its twins' code | The real run's accesses | New sectors | Write-backs, and the heap for those | Recalls | Kernel, mostly polling |
|---|---|---|---|---|---|---|---|
| `care_pathways` | 70 | 25 | 29 | 25 | 22 | 2 | 26 |
| `card_velocity` | 22 | 29 | 34 | 14 | 13 | 1 | 17 |
| `roaming_settlement` | 24 | 33 | 6 | 8 | 2 | 1 | 9 |
| `ledger_recon` | 26 | 21 | 10 | 11 | 4 | 3 | 14 |
| `audience-reach` | 0 | 51 | 29 | 2 | 2 | 17 | 39 |

Counters in each pass showed that second passes take under a tenth of the twins' time in the first four, and that a window is seldom cut short. **Our first guess, that twins go over the same ground twice, was wrong.**
A pass of `care_pathways` had 360 strands of 4 KB, 1,100 turns, 4,500 wanted sectors, 3,900 copies in its log and 7 rounds. A sector takes up to eight locked instructions in its life.

## What the whole gains

A quiet machine of 32 cores, 2 GiB with 8% local, 4 threads, 4 lenders, four programs side by side. The same tuned executables ran on the runtimes of d2656402 and 3c06999c in turn, so the calls for two bytes were not used.
Seconds of each run; some got only two turns before the time was up. Every run that ended was right.

| Program | All local | Before | After | After, without whole blocks |
|---|---|---|---|---|
| `card_velocity` | 7.9 | 41.1, 38.1, 38.6 | **27.8, 28.1** | 31.0 |
| `ingest` of `care_pathways` | 5.8 | over 69, 68.2 | **59.0, 57.4** | 69.0 |
| `roaming_settlement` | 4.0 | 24.6, 23.1, 27.5 | **22.3, 19.5, 21.5** | 23.5 |
| `ledger_recon` | 4.4 | 27.5, 26.5, 27.1 | **24.0, 21.9, 23.2** | |
| `claims_adjudication`, on slices | 6.8 | 21.0, 17.9 | 19.7, 21.2 | 22.0 |
| `merge` and `sort` of `crm_match` | | 36 and 25 | 35 and 23 | 47, and stopped |
| `audience-reach` | 3.0 | stopped at 40 | stopped at 40 | |
| `card_velocity` at 4 GiB with 16 threads | 7.4 | `ingest` 25.7; stopped at 30 | `ingest` 19.4; 29.2 in all | |

## What each change gains

Only the first was timed by itself. The others go by their share of the samples or by counts, mostly of single runs.

| Change | Evidence |
|---|---|
| **[A heap block is wanted whole](../crates/sections/src/general/blocks.rs)** at sites where a watched block was mostly lacked | The table above. `replay` of `card_velocity`, which sorts each vector: 11.7 s → 9.0, 8.4, as its spine now hurries past the sort. **It costs bytes:** `care_pathways` reads 19.5 GB for about 11, since a B-tree's node qualifies. That would lose on a link that is the limit |
| **An episode waits for the outer loop.** It used to start in an inner one, under the lock of a `DashMap`'s shard, and other threads slept for its 5 ms | Idle seconds of `card_velocity`: 35, 33, 35 → 15, 13. Most of the gain of its `ingest`: 24 s → 17 |
| **One sorted batch for a write-back,** not four growing vectors for each slab | The local heap's seconds halve: 6.4 → 3.2 in `care_pathways`, 3.8 → 1.4 in `card_velocity` |
| **A recall visits only [the regions that have had sectors](../crates/shared-cache/src/occupancy.rs),** and compares a set in 12 instructions | The sweep, 9 s of `audience-reach`, is no longer among its three dearest functions. The job is no quicker: see below |
| Twins search and compare texts in their views, by vectors and words | Twins' calls in `ledger_recon`: 12.5 s → 9.4, measured with `memchr` and `memcmp`. We then wrote our own, as those may be the program's |
| Strands inherit the variables that the spine keeps writing; stores to a missing sector are dropped inline; fewer strands are cut from a window that is a little too long | The log of `care_pathways`: 3,900 copies a pass → 340; strands kept: 85% → 98%. **Its time did not move** without whole blocks: the copies are now in the strands, whose prefetch is the dearest instruction |
| A recent load needs no job; a record in several sectors needs no slow call; a copy fetches only once it has missed | The real run's accesses in `card_velocity`: 19.6 s → 17.1. No gain in two others |

The occupancy answers [the earlier objection](cost-of-the-general-tier.md#recalling-a-line-without-a-sweep) to marks: whether a line is open and its marks are one word, so an adder that finds its mark set needs no locked instruction.
With marks apart from the line's state, an adder that is preempted twice could trust a mark from an earlier sharing.

## What failed, or was not built

- **Link-time optimisation of the runtime, in one codegen unit** (by `CARGO_PROFILE_RELEASE_LTO=fat`): 35.0, 61.8, 20.9, 26.4 and 22.6 s for the first five rows. No gain.
- **Packing write-backs while a round is in flight.** A batch comes once in 14 rounds, so it would hide one wait in 14.
- **A set-associative cache with no ring or predictor.** By estimate 12% less time, but the real run would lose the trail that prefetches its ways.
- **Stores without the way's lock,** by restartable sequences and a barrier for each batch. The lock is a third of `farside_store`.
- **Twins' variables on a stack of their own,** with no view. By estimate 12% in Rust programs; the variables of the frame in which a twin starts would still need the overlay.

## What is left

1. **Loops in the wrong way.** `merge` of `crm_match` had 400,000 misses and 180,000 faults in 25 s, with hardly any twin: its slice cannot foresee one pointer. It took a fraction of those in a run that reached the general version.
2. **A gather and a shared section on one object.** In `reach` of `audience-reach` the gather recalls the object's lines at every acquire, 1,600 lines a second, and the other section shares them again. One of them should stand down.
3. **Faults among sectors** take 5 to 8 s of most runs above, and 45 s with 16 threads. We did not find which accesses cause them.
4. A group is still sorted through sectors, at ten times its local cost. Only copying it to private memory would mend that.

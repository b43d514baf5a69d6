# Strands: suspend a twin's iteration at its miss

## The problem

The [general tier](general-tier.md) ran a twin over its window once for each level of dependent loads, and a window could touch only 1,024 to 2,000 sectors.
In the join of `claims_adjudication`, a twin took 7 to 9 steps for each real one, a round brought 120 to 250 sectors, and a sector cost about 2 µs of a thread's time. The mark is 0.4 µs.

**The mark is missed.** A sector now costs 0.53 µs at best, and 0.8 to 3 µs in `bench/programs/unseen`, on a crowded machine. Deep chains gain most, and **one shallow loop over mapped tables, in `roaming_settlement`, takes [about a sixth more processor time](#the-shallow-loop).**

Unless another setting is named, figures are **single runs** with 3 threads, and 4 lenders on 2 cores, on a machine whose other cores were busy. A miss took 65 to 150 µs there.

## The design

[`pass.rs`](../crates/sections/src/general/pass.rs) describes it. A *spine* goes through the window without waiting, and leaves a *strand* at the first miss of each iteration.

| Question | Choice | Why |
|---|---|---|
| How is an iteration suspended? | Its native stack is copied | It works through calls and library imitations, and needs one more hook in the pass. Stacks measured 0.3 to 3 KB. Slices' contexts cannot cross a call, so the two were not merged |
| What does a strand see? | Its own stores, and the spine's until its fork | Locals live in the overlay, and the spine overwrites them in the next iteration |
| Which loop's iterations? | The outermost with 8 in a window, found at run time | A strand then follows inner loops whatever they carry |
| How are twins pruned? | At run time: a miss after which 512 turns in a row wanted nothing is no longer followed | A profile at a tenth of the size cannot say which loads will miss. Not timed by itself |
| Private buffers for what is only read? | Not built | The ring's upkeep and hits are 160 of 1,030 ns, and a private buffer needs an index too |

It replaced the guessing of pointers after a dear pass, and the limit of a window by the cost of a miss.

## What each change gained

| Change | Program | Before | After |
|---|---|---|---|
| Strands, with windows of about 6,000 fetched sectors | The join of `claims_adjudication`, 1 GiB in 92 MiB; 0.9 s all local | 18.5 s, 184,000 rounds (governed, another profile) | 8.8 s, 104,000 rounds (held in the tier); 1.2 steps for each real one |
| The same | `tests/programs/speculation/walks.c`, chains of 80 | A quarter done after 5 s and 56,000 rounds | 3.6 s, 31,000 rounds |
| One reused buffer for a round, not three for each slab; a ring twice as large, which was not kept | That join, for each sector | 980-1,210 ns | 780-840 ns |
| A pass is dropped when windows are not cut short, not when it fetches nothing | `volcano`, 400 MiB in 72; 6.8 s before strands | 7.2 s | 4.9 s |
| All of them | `settle` of `roaming_settlement`, 1 GiB, in alternating runs; other changes to paging and placement lie between | 6.8, 9.8 s | **9.6, 13.2 s** |

## The roofline

For one sector of that join, in ns of processor time, before the reused buffer:

| | Measured | Floor, by estimate |
|---|---|---|
| Twin, overlay and turns | 440 | 120: one more run of the program, two copies of a stack, five mispredicted jumps |
| Kernel, transport and the runtime's heap | 340 | 40, in rounds of 2,000 |
| Index and ring | 110 | 40 |
| The program and its hits | 110 | 100 |

The twin's time is mostly misses in the processor's caches: on the predictor, on the way, and on mapped lines. A pass takes about 17 rounds, of which half serve its last few strands.

## What failed, and wrong guesses

- **Windows twice as long again** halved the rounds and gained about 7%, and the job's peak came within 1 MiB of its cap. Strands then leave the second-level cache.
- **Every strand rehashed the table** that was full at the window's start: 38 million steps for 0.8 million real ones. A strand that runs out of fuel now halves the others'.
- **A spine got lost in loops that it had entered on a guess,** for 36 million steps against 0.2 million real ones in `referral_network`. It now leaves such a loop. That phase took 7.8 s when the spine only
  returned, and 9.0 s with the exit, though its sectors fell from over 7 µs to under 3. It has few strands, of a hundred turns each; inner loops would have to fork too.
- **A second pass always seemed to pay,** because it ran a little beyond the first one's end.
- **Twins undid the sharing of lines.** A view outlived the fetch that shared its line, and the fault recalled it. Views are now closed after each send. The governor's trials of the general version
  still meet lines that refuse to be shared for up to 160 ms, and may wrongly keep a plan: that join took over 12.6 s by its plan.
- **Longer trials for a failing plan,** an eighth of the overhead so far, did not change that: 18.2 s against 20.1. The trials' time goes to faults, on lines that are held or have lately been recalled.
- **A nest that walks a long list** is [still not mended](cliffs.md#not-mended-a-nest-that-walks-a-long-list). In the commit "Try strands on a nest that walks a hash table's long list", since reverted, the spine does get past the links.
  But its tail then sorts unknown values, runs off the end of the vector, and fetches thousands of useless sectors. Next we would let such a tail skip its inner loops altogether.

## Lines that flap

In `ingest` of `card_velocity`, 98% of the refusals to share a line were for a recent recall. Two of our own accesses could cause those: `realloc` copied in place unless a line was shared already,
and twins kept views of split lines' pages. Short copies now use sectors in a thread that has used them, and twins copy such sectors. Together, at 1 GiB in 92 MiB, that phase went from 16,000 faults to 9,000,
and from 16.2 s to 11.8, though a build disturbed the first run. Before strands it took 27.9 s. The two were not measured apart.

The governor once returned to a plan that cost 7.7 µs an iteration from a general version that cost 1.2, because a stall had just put the latter's usual cost at 66 µs. Such a return is now also
judged against about the last second. We saw the flaw in a trace, and have not shown a gain in seconds.

## Whole programs

The times are **single runs** on the crowded machine. No run on a quiet machine or at 4 GiB was made, so nothing here shows that a mark for `bench/programs/unseen` is met.

| Program | Before | After |
|---|---|---|
| `card_velocity`, 1 GiB in 92 MiB | stopped at 7.5x, in its second phase | 6.5x |
| `care_pathways`, 400 MiB in 80 | 10.1x; `ingest` 15.2 s | 8.8x; `ingest` 11.8 s |
| `care_pathways`, 1 GiB in 92 MiB | `ingest` not done in 30 s | not done in 40 s |
| `roaming_settlement`, 1 GiB in 92 MiB | 3.0x, 4.0x | **3.9x, 5.0x** |
| `claims_adjudication`, 1 GiB in 92 MiB | stopped at 11.7x | stopped at 9.8x |

`care_pathways` has strands of about 5 KB, so only some 280 fit in a thread's share, and its rounds are still of about 200 sectors. We tried keeping only the parts of a stack that differ from the first strand's
(the commit "Keep a strand's stack as its differences from the first", reverted). Its `ingest` took 109,000 rounds, not 136,000, but 12.0 s against 11.8; `volcano` took 5.2 s against 5.6. That may pay on a slower link.

## The shallow loop

We ran `roaming_settlement` again, 1 GiB in 92 MiB, in alternating runs. The machine's load was 50 to 140 on 32 cores, and like runs differ by a fifth.

| Runtime | User seconds | Whole run, s | Looking ahead, thread-seconds | Waiting for its fetches | Thousands of rounds |
|---|---|---|---|---|---|
| 286d7bff | 24.5, 19.6, 22.5 | 17.1, 13.8, 18.6 | | | 97, 69, 78 |
| 0c0c3945 | 27.4, 28.1, 23.4 | 17.9, 21.4, 17.4 | | | 121, 114, 95 |
| 0c0c3945 with the general tier of before strands | 20.6, 23.7 | 14.6, 14.9 | 13.0, 16.2 | 9.8, 7.2 | 62, 114 |
| 0c0c3945 | 25.2, 27.5 | 14.5, 15.8 | 18.2, 18.5 | 5.2, 5.7 | 112, 106 |
| The same with windows of 2,048 sectors | 26.9, 26.5 | 18.0, 18.6 | 18.8, 18.3 | 9.5, 10.0 | 152, 180 |

Strands took more user time in all five pairs, by 4% to 44%. They also wait less, and the whole run was within 7% in four pairs. **Short windows do not help,** so our guess about the second-level cache was wrong.
In a profile, taking turns and copying stacks of 1 KB come to 6% of all samples. That is not mended.

One cause is. Each rehash cuts a window short, which adds a second pass, and that pass still seemed to pay for the 70 sectors that it found beyond the first one's end. Misses in the last sixteenth of a later pass
now earn it nothing. In one pair of runs, second passes fell from 811 to 498, which is about 4% of looking ahead. User time was 25.9 s against 28.4, but that is within the noise.

## Attempts to break it

Someone who had not written strands tried these, and compared each answer with the stock build's.

- **Broke:** [the budget, when many threads begin at once](bugs/strands-outgrow-the-slack.md).
- **Held:** misses under 3 to 900 frames of recursion, some with a stream of signals whose handler writes 9 KB of stack; `mprotect` from another thread; small `realloc`s in three threads and their forked children, with a timer's handler
  that reads far memory and `qsort` between them; the chains and the `realloc`s while one lender was paused and another killed; new seeds of the differential fuzzer, with the governor held general or restless. No answer was wrong.
- **Signals and `mprotect` wait longer,** as an episode takes a round trip for each link of its longest chain. With chains of 60 and trips of 2 ms, a signal waited 40 ms on average and 173 at worst, against 14 and 90 before strands,
  in a loop that ran five times as fast. `mprotect` waited up to 345 ms, against 124. With chains of 200 and trips of 0.2 ms, a signal waited up to 0.4 s. Limiting the rounds of an episode, and not only of a pass, changed nothing that we could measure, so we did not keep it.
  An episode now pauses between two rounds instead, and goes on afterwards. A timer's handler ran 478 times in 473 rounds, against 28 in 462.
- **Deep stacks lose.** Under 300 frames few strands fit, and a loop took 1,956 rounds against 937 before. Under 400, with four threads and 40 sectors of stores in each iteration, it took 16,700 against 3,400.
- **As slow before strands:** a chain of 100 in a callee's own loop, where episodes start in the callee and never see a second chain; and a job that forks while its cores are busy. That one was stopped after 30 s, and takes 4 to 12 s otherwise.
  Each wanted sector waits up to 20 ms to share its line, probably for the child's copy. Yielding in that wait gained nothing clear.
- **Not tried:** 16 threads on 16 cores; a program aimed at the twin's exit from a loop, which we only read and left to the fuzzer; comparators that twins call.

## What comes next

[What became of these](pruning-twins.md).

1. The governor often keeps a version that is worse than the general one, because a trial is spent taking lines over. It happened in the join of `claims_adjudication`, and seems to in the last phases of `card_velocity` and `care_pathways`, which run by faults.
2. Strands' memory and the ring should ask the budget for room. Strands now take at most 512 bytes for each sector of a window from the runtime's own heap, and the ring is fixed.
3. The last few strands of a pass should ride with the next pass's rounds.
4. Write-backs still allocate for each slab, and wait for the thread's last batch. Updates that need no fetch were not built.

## Batches shrank with the machine's cores

The test of long chains passed on 5 cores, and failed on 32 with 217,000 rounds for a limit of 100,000. We first blamed the load. But a thread's batch is bounded by its predictor, and the
predictors' memory was divided by the cores, busy or not: in 48 MiB one thread had room for 384 sectors, or five chains. A small cache now has fewer predictors, of at least 4,096 buckets.
What it costs many threads to share those was not timed.

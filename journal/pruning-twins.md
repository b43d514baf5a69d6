# What a sector costs, and what pruning twins gains

## The problem

After [strands](strands.md), a sector cost the general tier 0.5 to 3 µs of a thread's time. The mark is 0.4, and 3x for the median of `bench/programs/unseen`.

**Both marks are still missed.** A sector costs about 1 µs. Phases that sort or sum each group gained a third or more; the joins gained little.

Unless a quiet machine is named, figures are single runs at 0.3 to 1 GiB, with 1 or 3 threads and 4 lenders on 2 cores. Other cores were busy, and like runs differ by a fifth or more.

## The roofline

That machine takes 155 ns to reach memory, and 230 ns to reach another core's cache; a prefetched compare-and-swap takes 8 to 13 ns. For one sector of the join of `claims_adjudication`, before these changes:

| ns | Spine | Strands' turns | Index, ring and sending | Receiving and waiting | The real run |
|---|---|---|---|---|---|
| Measured | 170 | 260 | 220 | 120 | 260 |
| Floor, by estimate | 50 | 70 | 70 | 20 | 100 |

The profile is flat: the 40 dearest instructions of the runtime are a fifth of it. A turn costs 280 to 450 ns, about as much as the sector that it waits for.
To reach the mark, twins would have to be pruned when they are compiled, as slices are. We did not build that.

## What was kept

| Change | Program | Without | With |
|---|---|---|---|
| [Predictions form a trail](../crates/shared-cache/src/predictor.rs), so each use prefetches a later way; atomics have code for each width | `edge_rank`, alternating | 13.3, 14.4 s | 8.9, 10.8 s |
| A spine's tail *hurries* past inner loops and calls | `replay` of `card_velocity`, side by side | 9.6 s | 7.0 s |
| [Quiet turns are ended, and tails chosen, by site](../crates/sections/src/general/sites.rs), with the row above | The same; thread-seconds of looking ahead | 11, 15 | 6 |
| A line in which a few strands [crowd](../crates/sections/src/general/sweeps.rs) is mapped. It was later limited to passes with under 256 strands, and not timed again | `score` of `referral_network`, side by side | not done in 12.5 s | 7.7, 5.7 s |
| One round for all strands, not one for each half | The join of `claims_adjudication`, side by side | 15.1 s, 18,000 rounds | 13.1 s, 13,000 |
| A lost spine leaves all its inner loops | `suggest`, [below](#a-program-that-we-had-not-seen) | 9.5 s | 5.2 s |
| A window ends at a *landmark* or a burst of misses; hurried windows have a length of their own; a second point at which turns are ended | The same | 5.2 s | 6.3 to 7.6 s: **no gain shown**, though traces showed each flaw |
| Write-backs reuse their memory, and wait only while a quarter of the ring is on its way | Not timed. Their allocations were under 2% of profiles | | |

**The governor.** A trial whose reports were excused ended on the side of the plan, so a plan that had lost a hundredfold came back whenever it pinned an object. It now has to win, and is tried less often if it keeps losing by much.
A trial of the general version that hardly runs the program may go on for half as long as the nest has suffered. Traces of the join of `claims_adjudication` still showed up to three lost trials, or 1.4 s, before it won.
We first made a plan win under congestion too. But a thrifty plan is never judged then, and `communities` of `referral_network` took 37 s, not 18, apparently in the general version. That was mended after the last timing, and only replayed.

## What failed

Commits are named by their subjects.

- **A ring four times as large** fetched 22% less in `edge_rank`, and took 17.3 s against 18.8. A hit on another core's sector costs nearly as much as a fetch on loopback. So the ring does not ask for room.
- **Windows twice as long:** 15.0 s against 15.1 in that join, and 7.7 against 8.4 in `volcano`.
- **Filling the idle budget with the most visited lines** ("Keep the lines mapped that runahead comes to most often", reverted). At 4 GiB it halved that join's fetches and slowed it, as the twin then waited for memory at each access.
  Suspending strands there too ("Suspend a strand at a mapped sector that is cold", reverted) took a small join from 15.5 s to 13.2, but `volcano` from 17.9 to 21.4. Both may pay on a slow link.
- **Mapping sparse sweeps** ("Let a twin sweep a line of which it skips most rows", undone). With crowded lines, it doubled the bytes that two joins read at 4 GiB, for no time.
- **Fetching 8 KiB around a few misses** (in "Prune twins by what has followed each miss") gained nothing in `score`.

Switched off in turn, the choice of whether a pass searches the index gained nothing in three programs, and is deleted. Without strands' tails `card_velocity` took 5% longer. Without those and
[bought lines](cliffs.md#small-round-trips-buy-a-frame), `score` took a fifth longer. Walks along pointers did not help `score`, but tests of trees need them. The other special cases were not tried.

Not built: forks in inner loops; private buffers for what is only read; a round in flight while the program runs. Waiting was 12% of that join.

## At 4 GiB

With 4 threads, 8% local and 4 lenders, four programs side by side on 32 cores, stopped at 52 s. The machine's host was crowded in all but the last of six runs, so this is only the last pair, and **even its first column was slowed**.
In the two earlier pairs only `cdr_rating` ended, at 2.9x before and 4.0x after. The second column includes other changes to sections, and the two mistakes that are undone above.

| Program | Phase, all local | 1229e506 | After |
|---|---|---|---|
| `cdr_rating` | | 3.0x | 2.9x |
| `roaming_settlement` | `settle`, 2.5 s | 4.8x; 31.0 s | 4.2x; 30.1 s |
| `card_velocity` | `ingest`, 12.7 s | stopped at 3.1x; 50.9 s | stopped at 3.1x; 34.3 s |
| `claims_adjudication` | `join`, 4.6 s | stopped at 4.4x; 40.2 s | stopped at 4.4x; 36.9 s |
| `referral_network` | `communities`, 6.3 s | stopped at 4.6x; 18.1 s | stopped at 4.6x; **37.5 s** |

## A program that we had not seen

We wrote one that collects the order lines of each shopper's friends through a `std::function`, and sorts them; its phase `suggest` takes 0.9 s all local. At 1 GiB in 113 MiB, the whole took 7.5x and 7.6x before.
**Its first runs afterwards took 7.4x and 6.5x.** It then showed the lost spine, and took 5.0x to 6.1x once that was mended.

## Attempts to break it

- **Pauses held** against a handler that protects a page, jumps or switches fiber, and against another thread's `mprotect`. That is now a test in `chains.rs`.
  When a resumed pass was made to remember what had been readable, its program crashed in 4 runs of 4.
- **A handler's fork broke** something older: [the child died in the access that it returned to](bugs/child-of-a-handler-dies-in-an-access.md).
- **Write-backs and loans held** in three runs of random atomic updates, in 64, 128 and 512 MiB, by 732 threads that came and went. Some called `farside_sync`. In each run a lender was killed,
  and the others were paused 16 to 30 times, for up to 4 s. The answers were right, and the peaks that the jobs reported were within their budgets.
- **Not tried:** a handler that unloads a library during a pause, which was only read; and a sync that fails.

## What comes next

- Misses within a window cost a tenth of most phases. A strand that stores to over 32 sectors loses its way, and so does every strand behind a rehash.
- A hurry is blamed for any window that misses cut short, so in `suggest` it is mostly off.
- General code should count the iterations of the strands' loop, in place of steps and landmarks.

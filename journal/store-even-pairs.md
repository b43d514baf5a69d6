# Even pairs, for repairs over many links

**The problem.** All that a lender shares with one partner is repaired over that partner's link. [Lasting pairs](store-one-placer.md) were chosen for the sends that they save, and each object drew them blind to all others.
So one source sent 0.4 to 0.5 of a loss, where eight partners allow an eighth. Then every job sent its new copies to the source's emptiest partner, which took up to 90%: [the bug](bugs/repair-comes-from-few-lenders.md).

## Options

| | Verdict |
|---|---|
| Rotate second copies over all partners, slab by slab | Not built. A batch of scattered writes takes a send for each pair, and this trebles the pairs. It was measured before: 0.24 to 0.26 |
| A pair gets less of an object: a 16th of a lender, not 2 GiB | Not built. The same cost, for large objects |
| One relay connection for all of a lender's tails | Not built. It would make rotation free of sends, but needs a new protocol |
| Lenders report their shares with each heartbeat | Not built. Jobs that start together all see the same empty books, and every heartbeat would grow |
| **Tell the pairs first, and pair anew by the answers** | Chosen. `Shares` and `Survey` existed, so the protocol is unchanged |

A run of slabs changes its pair in one of three ways: it swaps a lender with another run, takes an unused partner, or moves to an unused pair. None adds a pair or a lender to the object.

## Measured

In the simulator: 120 lenders and forty jobs. *Source* is the part of a lost lender's data that its busiest partner must send. *Pairs* is the part of all pairs that share a slab.

| | Source, before | Now | Pairs, before | Now |
|---|---|---|---|---|
| In turns, 50% full | 0.52 | 0.25 | 3.0% | 5.1% |
| 80% | 0.46 | 0.18 | 4.0% | 6.7% |
| 94% | 0.41 | 0.18 | 5.0% | 6.9% |
| All at once, 85% | 0.41 | 0.18 | 4.6% | 6.7% |
| All at once, 94% | 0.38 | 0.19 | 5.6% | 6.7% |

**The trade-off.** *Pairs* is the chance that two lenders which fail at the same moment lose data, and it has grown by 20 to 70%. Eight partners bound it at 6.7%, but for strangers in a full cluster.
For failures that are independent, the second must hit a partner before that has sent its part. That risk goes with the sum over the partners of their times, which is the lost bytes over a link's rate however they are spread.
So spreading the sources leaves it as it was, and spreading the targets lowers it. Two racks that fail together lost data before, too.

## On real lenders

`tests/bugs/repair-comes-from-few-lenders`: 30 lenders of 256 MiB on emulated links, ten jobs, and five to nine kills in turn. The figure is a repair's time, over what eight even partners would need. The mark is a median of 2.

| With | Median | Worst |
|---|---|---|
| Nothing | 3.5 | 6.1 |
| Drafts, random targets and two pulls from each source; two runs | 2.4 and 2.0 | 3.7 |
| Later tries evened too | 2.1 | 3.1 |
| And strangers as targets, where under four partners have ample room | 1.5 | 3.2 |

The other rows are one run each, so the mark is not met with certainty. Each repair leaves its sources' pairs less even for the next, and nothing evens them again.

## Wrong guesses

- **Four rounds would do.** Jobs in lock step both hear of each other, and both move. With runs of a 16th of a lender at 85%, the source sent 0.25 after four or eight rounds, and 0.21 after sixteen.
- **Only the first try matters.** Jobs that race are often refused, and the next try drew blind again. On real lenders one source then had 90 of 188 MiB. Now every stripe is evened by the latest books: 0.18.
- **The least shared pair is the best.** An empty lender then drew seven times its share. Pairs below the mean now count alike, and a far emptier lender replaces nobody.
- **A cost for lenders that the drafts crowd** gained nothing: 0.23 to 0.36, for 0.24 to 0.30 without.

## What is left

An arena draws its pairs while it is small, and keeps each for 2 GiB, so those are even only by chance. And a lender with four runs has four sources at best.

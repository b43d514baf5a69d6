# The profile: one call for each access, and bursts read in two orders

The planner must tell a sweep from a thousand interleaved appends, and both from random access in a range that is small,
or moving, or neither. The profiled run may take 20 times the plain one, and polars must still compile.

## How an access reports

- **An inline countdown, with a call only when it runs out.** The first idea. It splits a block at every access, in a
  program where compiling already costs far more than running. Not built.
- **A call for every access, with the countdown inside.** Chosen. It leaves the control-flow graph alone, so the
  instrumented module needs no optimiser, only code generation. It also leaves each access's last address behind, which
  is how companions are found (below). Loops and calls are counted inline, for that needs no branch.

Seconds in the job's own phases, 4 threads, one run each, on a machine that other builds were sharing:

| Job | Size | Plain | Profiled | Ratio |
|---|---|---|---|---|
| rollup | 409 MB | 1.08 | 2.57 | 2.4 |
| pagerank | 409 MB | 0.90 | 5.26 | 5.9 |
| join | 409 MB | 1.15 | 5.96 | 5.2 |
| the ten corpus programs | 200 MB | 0.47-0.87 | 0.94-3.59 | 1.5-5.4 |

The worst single phases were sorts of short lists, at 12 and 19 times. A program that does nothing else would be near the limit.

## What a burst is

16,384 consecutive executions of one access in one thread; the gaps between bursts double until one execution in 33 is
sampled, and each burst is weighted by the executions that it stands for. The length is set by cursors: to see that
1,024 places are each appended to, each must be visited several times. pagerank's partition comes out as 806 cursors,
which is exactly the number of its blocks that are not empty at that size.

In time order a burst gives steps and jumps. Sorted by address it gives everything else, from one pass over neighbours:
appends, the record's size (the greatest common divisor of the gaps, so that a filter that passes 2% of the rows still
shows its 128-byte stride), and the ranges in use. A histogram of strides in time order, the usual way, sees none of these.

## Wrong guesses

- **"Accesses to one site must agree."** pagerank's radix pass reads `edges` and writes `by_source`, then the reverse, through
  the same two instructions. By sites, both read and write both, and the pass would be a tile. So a burst now and then asks which
  other accesses of the function last touched *the same object*. Only those are planned together.
- **"An access has one pattern."** polars has one `take` loop, which runs with sorted indices for one side of the join and random
  ones for the other. The average looked like a moving range of 0.7% of the heap, which is a tile, and would have thrashed. Bursts
  that mostly jump are now summed apart, and decide alone once they are 1/64 of the whole.
- **"A rare access is as good a witness as a busy one."** In `std::sort` moving a pivot runs some 300 times less often than the
  partition, so its bursts last long enough to cover 13 MB, and it looked random. Within a group the busier access now decides.
- **"A range that moves is a tile."** A table for each thread also moves, whenever it grows. A range must now be small
  against its site even when every thread has one.

# Stretches, and prefetching without a scout

**Problem.** Pagerank's pull loop is four instructions an edge. With a stream check, a gather check and the scout's countdown it was
about twenty, and the scout that prefetched the resident `share` array cost as much again.

**Choice.** An innermost loop gets a third version, which calls nothing. Its header works out for how many iterations each strided
access stays in its window, and the copy runs that many without those checks. Other accesses keep a test, and on a miss jump into the
*middle* of the checked loop. Restarting the iteration would have been simpler, but is wrong once the iteration has stored anything.

In a stretch the next indices are known to be in the stream's window, so `a[b[i + 48]]` is prefetched by two more instructions. The pull loop
is now twelve an edge with the prefetch, and about forty-five to start a stretch. The runtime's trials of the local scout then turn it off
most of the time.

CPU samples at 500 Hz, pagerank at 2 GiB. The machine was very busy (load 57 for the first two rows, 200 for the third), so these show the
direction and no more:

| | pull loop | its scout |
|---|---|---|
| stock, all local | 5,626 | |
| checked loop | 5,878 | 2,287 |
| stretches | 5,040 | 600 |

**Appends.** A loop with one cursor that moves by its own width gets stretches too: the entry is read when the stretch starts, and moved
on when it ends. Pagerank's edge generator is vectorised again that way.

**Reloaded bases** were left out at first, as their strides cannot be proved. A stretch now takes the value that the checked loop saw last,
and tests at each access that it still holds: see [partitions](sections-partitions.md).

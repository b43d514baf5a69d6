# Residents: dividing the budget at run time

**Problem.** A plan must serve any size and budget, so it gives densities, and the runtime decides which randomly used
objects stay local. `join` at 8% shows every case: its counters (64 MB, atomic) *must* stay; each of two columns (128 MB)
*could*; its tables (713 MB) cannot.

**Design.** A section bids for an object when it first meets it. A bid is *needy* if the section cannot buffer. Needy
objects may take 86% of the budget, and displace any other; the rest share 55%, by density.

**What went wrong first.** For a while `join` finished in about half of its runs, and thrashed in the others. Four causes
were mixed up in that, and we blamed a fifth, an unplanned copy of the loop, which was innocent.

1. *Residents had 72%, and buffers up to 50%.* With one column resident, 186 MB of residents and 77 MB of buffers left
   too little. Keeping that column had been worth nothing anyway: its loop pays a round trip for the other column, and
   the processor's own misses on it cost about 24 ns a row, much as a gather does. Hence 55%.
2. *Idleness was judged by the clock.* A loop renewed its residents every million iterations, and one that had not for
   100 ms was fair game, even a needy one. Now a loop renews every 4,096, and a resident that a frame holds is not stale.
3. *A section that was refused memory once* used faults until its loop ended. It now asks again.
4. *Gathers used any mapped line in place.* After the build, some of the tables' lines were still mapped. One was evicted
   between the scout and the loop; the loop's faults made it hot, which mapped it whole again; and the next window used it
   in place again. That fed itself for ever: 3.1 GB by faults in a 512 MB job. A gather now sends such a line home,
   once, and fetches from the lenders: 0.01 GB.

A line that comes back can start that cycle again, so faults also no longer map a line whole while its object is being
gathered. The evidence for this second mend is thin: `join` at 1 GiB in 82 MiB fetched up to 1.16 GB by faults in four runs
without it, and up to 0.02 GB in four with it.

The lesson of the last is general. A fallback that *adapts* must not be able to undo the decision that sent work to it.

## Tried and removed: keeping what is swept again and again (4bba4b1)

`pagerank` leaves 200 MB of its budget unused while it sweeps its ranks twenty times. So a stream or cursor that met the same object
again could bid for room that nobody else wanted. The ranks did become resident, and 0.5 GB less was fetched, of 22.6. But two pairs
of runs on the EPYC took 10.25 and 9.56 s with it, and 9.94 and 9.53 s without: reading them from local memory costs nearly what
receiving them does.

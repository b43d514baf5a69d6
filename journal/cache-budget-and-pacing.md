# The budget, eviction and pacing

All times here but the storm's are from a shared machine at a load of about 200, with the run at raised priority on 12 cores.

## The cap is the kernel's number

`--local-memory` bounds the peak resident size of the whole process, and most of what else is in it (code, stacks, the
C library) grows without telling us. Memory is charged before it is touched. Every 5 ms the janitor reads
`/proc/self/statm`, and takes the highest recent excess over the charge, and a slack, off the cap. The slack is for socket
buffers and for growth between two readings. Peaks measured: 73.7 MiB under a cap of 82, 151 under 164, and 308 under 328.
The rest of the process was 4-6 MiB for three of the five jobs, 20 for join and 36 for polars.

Page tables, sockets and our own metadata were [brought into the cap later](cache-footprint.md).

A program that grows faster than the slack in 5 ms outside the heap (by touching a huge static array, say) can overshoot.

## A job that fits is left to the kernel

Our fault costs two wake-ups that the kernel's does not. So until the first shortage or sync, missing pages are not
registered at all, and committed lines count as dirty. At 512 MB in a budget of 720 MiB, all five jobs took no fault of
ours and moved no byte. The other option, mapping zeroed lines ahead of each stream, is what happens afterwards: a 2 GiB
fill then takes 309 faults for 1,024 lines.

## Who cleans

A wake-up across cores costs about 100 µs, and a job has as many cores as threads. So there is no cleaner thread: whoever
takes memory afterwards unmaps an old line and sends it on its own lane, with at most three lines in flight. Cleaned lines
wait as spares, which is also the clock's second chance, since the kernel shows us no reference bits.

Two wrong guesses:

- **"Clean whenever the reserve is low."** Mapping a spare again also lowers the reserve. In join, residents and buffers
  left 20 MiB for other lines, and the cleaner and the faults passed them back and forth: 55,242 faults and 26 s of stalls,
  with little fetched. Now only *taking* memory earns cleaning, and the reserve is at most a quarter of what hints leave.
- **"A retired line can go at once."** Under a wrong plan a loop came back to each line a row later, and paid a write-back
  and two remaps for it; 16 MiB of appends had not finished in 120 s. Now a line that returns before it has left is not
  retired again, and (with a mend in the tile's own test for waste) the run takes 4 s, cluster start included.

## The eviction storm

`bench/storm/run`: a section fills local memory, all dirty, and a scan needs its room. Without pacing, running out of
clean lines writes back every dirty one at once. The program is untuned, so no hint helps it, and it times its own pauses.
The section is 10 GiB; four threads and 12 lenders, one run each, just before 1362562, on a machine that ran nothing else.

![The next phase's speed](figures/eviction-storm.svg)

| The section is | Pacing | Longest pause | Worst second, of steady speed | Of the section, written |
|---|---|---|---|---|
| live | off | 619 ms | 25% | 100% |
| live | on | 38 ms | 77% | 100% |
| freed | off | 13 ms | 91% | 89% |
| freed | on | 48 ms | 85% | 0% |

All three marks are met, the pause of 50 ms only just; on 144767f it was 22-26 ms, and the worst second 83-95%. On earlier builds the pause without pacing was 731 ms, and 1,624 ms on a busy machine, where with pacing it was 40 ms, and the
worst second 74%. An earlier run of 5 GiB on a busy machine paused for 58 ms with pacing. Nothing was changed for that, so it was probably
the machine: 4 GiB on another quiet one paused for 17 ms.

The first version of the benchmark had a table that fitted once the section was gone, so its "steady" speed was all-local,
and every run, even with nothing to write, seemed to fall to 42-57%.

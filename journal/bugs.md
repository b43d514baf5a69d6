# Bugs that checks found

One line each: what, how it was found, and the subject of the commit that mended it.

- A direct read was lost if the kernel pinned its pages between a clean line's move and its protection. Found by the cache's `direct_reads_into_far_memory_survive_eviction` (8 runs in 200). "Believe a clean line only when it leaves: a device may have pinned it before it was protected"
- A wrongly planned tile wrote back and remapped a line for every row, for minutes. Found by the checker, with a random plan. "Stop retiring a line that comes straight back, and time a tile's stay without its retirements"
- Mapping a spare line again made the cleaner unmap another, so a working set that just fitted was remapped for ever (55,000 faults in join). Found in a profile of join. "Clean ahead only in return for memory that was taken"

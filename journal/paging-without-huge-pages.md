# Paging without huge pages, and without moves

## The problem

On [kernels that can crash in a move](kernels-that-crash-in-a-move.md), which most users have, far memory is in small pages, and on a machine with swap it also leaves by a copy.
That had been timed only by the clock, on crowded cores, and seemed free. By processor time it is not.

These are the handlers' processor seconds for stock `pandas_many_to_many` at 2 GiB in 300 MiB with TLS, which reads 5.1 GB and evicts about 8. The machine's speed varied by half from run to run,
so each profile is given in multiples of the program's own user time in that run, about 2 s.

| One profile each | Before | After |
|---|---|---|
| As usual, in the clear | 2.2 | |
| `--without huge-pages` | 6.6 | 5.5 |
| `--without moves` | 11.4 | 8.2 |

Tuned jobs map few lines. `pagerank` at 2 GiB took 25, 35 and 28 processor seconds in the three ways, in one run each.

## What changed

**A line that is copied in for reading is [protected from the start](../crates/cache/src/lines/protected_copies.rs).** It used to be copied in writable and then protected, as a moved line must be. So it needed
[two fingerprints](cache-clean-lines.md), and had to be moved or copied out again before it was believed. Now it is dropped, as a split line's clean pages are. The model check has the new event, and finds the mistake of dropping a line that was moved in.

Such a line leaves no spare. So tables, pinned objects and lines that have come straight back are still mapped in the old way, and a loop's retired line stays mapped as the first to go.
A line with a protection, a wire or a missing page, or in a job with devices, counts as dirty when it leaves.

**A frame that has been copied serves the next fetch,** if the budget has room for both. Before, the kernel made and cleared a frame for each line, and dropped it in eight steps.

The two changes were not measured apart. By the clock, in one pair each, the job took 7.3 s for 10.9 without huge pages, and 14.3 s for 20.0 without moves; the machine's speed accounts for much of the first.

## What is left

- **Small pages cost about 2 µs each to get and free,** which is a millisecond a line, and most of what remains without huge pages.
- While write-backs fill the reserve, the budget seldom has room to keep a frame. Making and dropping frames is then about a tenth of the handlers' time.
- **Without moves a dirty line is copied twice:** by `mbind`, which tests it for pins, and then to its frame. Those take a quarter and about a seventh of the handlers' time.
- **No affected kernel was run.** As far as we know, those flush the TLBs for each small page that moves, where this one flushes once for many. Dirty lines would cost more there than these figures say.

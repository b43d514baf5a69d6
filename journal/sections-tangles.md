# One object where the plan saw two

**The problem.** `to[i] = from[order[i]]`, trained on two matrices, has a gather for `from`. Run within one matrix, each store ended the gather's claim, so each piece of a row was a round trip.
With a scatter, each load drained the log. A library's loop meets this whenever a caller works in place. It was found by [attacking wide rows](driver-python-packages.md#attempts-to-break-it).

| Option | Verdict |
|---|---|
| Run both accesses in place | Two faults for each row, of 4 KiB each. The governor could already choose that |
| Serve both by one gather that writes back | Compiled code has a fast path for each kind, and the slice does not foresee the stores. Not built |
| [Tell conflicts by the sector](../crates/sections/src/frame/tangles.rs) once claims keep ending | **Chosen.** It needs nothing of the compiler. Each access calls the runtime and looks in a hash table |

A load of a sector that was stored to since the buffers were last empty still empties them. Among R random rows that happens about every √(2R) iterations.

**Result.** `tests/programs/rewrites/tangles.c` moves 1.3 million rows of 3 to 4,097 bytes within 96 MiB, under a cap of 48 MiB and without the governor. One row in 500 conflicts on purpose.
It makes 19,000 rounds and takes 4.5 s on a crowded machine. Before, it had not ended after a minute.

**Cost elsewhere.** One comparison in each call of the runtime. A nest whose loops take turns at an object must not be slowed, so a tangle begins only after eight claims have ended within
eight iterations of one another. It ends when the nest is entered anew, or after 14,336 accesses without a turn.

**Not served.** A gather that writes back, or a stream, runs in place in a tangled object.

## Appends

A loop that copies words or structs has a write-combining buffer, and at first still crawled. Its slice fetched all that it loaded, so its gather never called the runtime; and its stores did not ask for the tangle, which therefore never began.
Such a buffer now takes part, hidden from compiled code as the gather is. Without the governor, 400,000 structs or words within 96 MiB take 1.1-1.3 s and 1,400 rounds. Before, about 4,000 had been copied after 3 s.

## Attempts to break it

A program was trained on two arrays and run within one. It had six loops that copy rows, structs and words with planted conflicts, and random updates through a storing gather with repeated keys.
Three threads passed arrays round at barriers, and it called `mprotect` and `realloc` between loops.

**What held.** Five runs printed what the stock build did: with one thread and with three, with and without the governor, and one with a lender killed and another paused.

**What is slow.** `to[i] = from[order[i]]` for structs of 40 bytes has a write-combining buffer and a gather. With one page of the array read-only and without the governor, it waited 41 s for 120,000 rows.
That was probably [the fault with appends](#appends); the program was not run again. With the governor that loop goes by faults instead. A sixth run, without the governor and with the same failures of lenders, had not ended after 150 s on very crowded cores.

**Not tried.** `mprotect` or `realloc` during a tangled loop, threads that share a tangled object, and reads that fail for good.

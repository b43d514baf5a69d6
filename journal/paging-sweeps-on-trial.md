# Sweeps go on trial

## The problem

The pager keeps no table of streams: what is mapped behind a fault is its history. But a line that was fetched whole counts as mapped however little of it was used. So the guess "this is a sweep" made its own evidence,
and [a walk over the first page of each line](bugs/phps-allocator-thrashes-on-its-chunk-headers.md) fetched 2 MiB for every 16 bytes, for ever. The kernel does not say which pages of a huge page were touched.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let the line's back-off count sweeps' fetches too | It sees only lines that return within four budgets, so not at 8% local. And it would push real sweeps over up to four budgets into runs |
| Suspect a thread that crosses a line too quickly | A wake-up takes about as long as reading a line, so the clock cannot tell, and no test could hold it |
| Map one page of a prefetched line, and the rest at the next fault | The cheapest probe, but a store to that page would have to be merged with the frame |
| Serve a line by ordinary runs now and then | A thread that has been sweeping gets a whole extent at its first fault, which proves nothing. A sweep with a stride of a few pages would never be believed again |
| **Serve a line by single pages now and then, and fetch it whole at its fourth fault** | Chosen |

[A thread has credit](../crates/governor/src/paging/sweeps.rs) for 16 faults at the edges of stored lines. Then nothing more is read ahead for it, and the next absent line goes on trial. Four faults cost about as much as a line,
so a thread that takes them would have gained by the whole line, whatever its stride. Passing raises the credit, to at most 256 faults, and each failure halves it.
A failed trial leaves a line with one page, which ends the false history for the lines behind it too.

## Measured

Two threads on two cores, four lenders with TLS on two more, 2 GiB in 300 MiB, one run each on a crowded machine. Like runs differ by 5% in these counts.

| GB read; written; faults | Before | After |
|---|---|---|
| The walk over 400 headers | 20 GB read; 39 to 45 times stock | 5.6 times stock, of which 4.1 are not the walk's |
| `pandas_many_to_many` | 5.05; 5.54; 3,626 | 5.13; 5.66; 3,860 |
| polars | 3.69; 6.28; 13,708 | 3.49; 5.91; 13,074 |
| DuckDB | 4.45; 6.80; 28,318 | 4.41; 6.80; 27,134 |

## A wrong guess

The first test walked the headers eight times, and passed without the fix. A false sweep needs whole lines to start from, and only the first walk had any. PHP gets new ones with each chunk that it adds.

## What is left

- A thread that has swept for long may waste its whole credit once, which is up to 2 GiB, before a walk is found out.
- A walk that touches four pages of each line passes, and gets whole lines. That costs no more time than its faults would, but takes the room.

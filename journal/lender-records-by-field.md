# Lenders keep scanned records in columns

**Problem.** A scan of two fields of 128-byte records sends 12 bytes a row, but the lender still pays a cache miss for each. `rollup` makes
35 such scans, and they were the largest single cost of its lenders. That decides its time when lenders are short of processors.

## Options

| Option | Verdict |
|---|---|
| Keep a second, columnar copy of the scanned fields | It takes memory that nobody has reserved, and every write must update both. |
| The job names the record's size when it reserves a slab, from the plan | No conversion is ever paid for. But it changes the protocol and repair, and a wrong plan makes every gather a dozen cache misses for good. Not built. |
| **Each lender transposes its own copy in place, once scans have paid for that** | Chosen. The protocol, the job, repair and the simulator do not change, and a wrong guess is undone by the same rule. |

The [rule](../crates/lender/src/storage/layout.rs) is the one for renting skis. A scan earns the memory traffic that columns would have saved, any other request
spends what they would have cost, and the layout changes when the balance has moved by the size of the copy. For `rollup` that is after
three scans of each copy. A request then converts the 2 MiB that it is about to use, so none waits for a whole slab.

## Measured

`rollup`, 8% local. Three alternating pairs in each row; seconds, before → after.

| Machine | Pairs | Lenders' CPU, median |
|---|---|---|
| 4 GiB, 4 threads, 4 lenders on 2 cores | 8.0 → 6.8, 7.4 → 6.3, 8.9 → 8.4 | 14 → 12 s |
| The same on 4 cores | 6.8 → 6.5, 4.0 → 3.6, 3.9 → 3.6 | 14 → 13 s |
| 16 GiB, 16 threads, 16 lenders, with other work on the machine | 7.3 → 6.9, 7.5 → 7.4, 6.9 → 7.2 | 93 → 89 s |

**It gains 5-15% with 4 threads, and nothing that shows with 16.** We had expected a quarter. On two cores the column reads still take a tenth of
the lenders' time, waiting for memory, and the conversions a twentieth. Gathers, sockets and checksums, which it does not touch, are most of the rest.
Other jobs pay two uncontended locks for each piece of a request.

**What it costs elsewhere.** `wide_table` scans a table by field, and then moves its rows whole. That last phase went from 1.7 s to 3.0-3.5 s, because we had
charged a range only its bytes, although it is copied out of columns a word at a time. Charged sixteen times as much, ranges turn the layout back sooner, and the phase takes 2.3 s.
The rest is the price of converting twice, which this program's few scans do not earn back.

## Columns on arrival

**Problem.** Reads are shared between the two copies, so `rollup` made five or six slow scans before both had changed, and then paid for the change. With 60 lenders that was about 8 of their 59 core-seconds.

The option that was not built above had two faults, and neither is needed. A unit of zeros has every layout, so a hint need only come before a unit's first write, and it only sets where the rule starts: a wrong one is undone like any other guess.
And a write of no rows, which was always valid, can carry it. That goes to both copies ahead of the data, so the protocol, the reservations and repair stay as they were. A write buffer sends one before its first block in a line that has never been written.

`rollup` at 8 GiB, 8 threads, 60 lenders and 50 Gbit/s, one run each: 10.2 → 8.5 s, of which the scans 8.1 → 6.5. At 16 GiB with 120 lenders, the lenders' user time fell from 71-80 s to 61-63 in three runs each, on a host that was too busy to time anything.

Those runs forced the hint by a switch, and the first pair had the slower way of storing below. With the hint from the plan, at 8 GiB on 8 lenders and crowded cores, the lenders' samples in transposing fell from 2,223 to 115,
and those in all copying from 14,100 to 10,500. That form has not been timed on a quiet machine.

- **A wrong guess:** we first stored eight records at a time, a cache line in each column. Those lines lie 2 KiB apart, and that took 3.4 core-seconds where rows take 0.8. It now finishes one column of a block before the next.
- Ranges are read out of columns in the same way, not a word at a time. They are still charged sixteenfold, which was measured before that.
- A copy that is repaired starts in rows, and changes by the old rule.

## Checks

`access/tests.rs` runs random requests of every kind against a plain array while the layout keeps changing, from two threads that share a unit.
A copy that is being repaired is never read, so it stays plain until it is complete.

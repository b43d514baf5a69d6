# Text keys in a gather

## The problem

A C program that probes a table by `strcmp` had a gather for its rows, and still paid the price of sectors. The call is opaque in three ways:
no profile saw what it reads; no buffer could serve a length that is unknown; and a slice could not tell its result, so it did not know which row would be updated.
The text went through sectors, which made the lines shared under the gather, and a loop that also stored to the row drained its buffer at every comparison.

## Options

| Option | Outcome |
|---|---|
| Make a text an access with an unknown length | Not built. Every guard, claim and tangle rests on an access's length, so each would need a case for texts. The slice would still guess the result |
| Inline the functions in the canonical form | Not built. General code would then pay a call for each byte, where it now copies a sector |
| **Show the profile where texts start, and lower the call to a loop of loads where one is gathered** | Chosen: [texts.rs](../crates/pass/src/rewrite/texts.rs). The runtime needs nothing new, and the loop is right under any plan, as all loads are |

Only calls whose result is compared with zero are lowered, and `strlen`, so the C standard fixes all that the program sees. A text of over 256 bytes goes to the library after all.
The general version keeps the call. The original version of such a nest has the loop, which is slower than the library on long equal prefixes; we have not measured that.

## Numbers

5.4 million probes of 20-byte keys, in 1 GiB with 8% local, 4 threads and 4 lenders. Seconds; one run each, side by side on reserved cores of a busy machine. A second run of the old build took 3.1 and 10.4 for the first two rows.

| Table | All local | Before | After |
|---|---|---|---|
| Open, the key in the row; read | 0.56 | 3.9 | 1.8 |
| The same, and update the row | 0.37 | 4.1 | 2.2 |
| Chained, the key behind a pointer; read | 1.24 | 8.3 | 2.5 |
| The same, and update the row | 1.00 | 9.2 | 4.3 |

## What is left

A probe that begins with an *acquiring* load of the bucket, and then updates the row, still uses sectors; `ledger_recon` is one. Versions are kept by object, so each thread's drain would empty every other thread's buffer at its next probe.
An acquire from a gather whose own object has stood still synchronises with nothing new, and could be skipped. But a pinned table has no versions, and bucket arrays are often pinned, so that would replace a slow tier by a cliff. It needs versions by the record.

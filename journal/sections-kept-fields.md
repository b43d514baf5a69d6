# Keeping what comes back: swept fields, and hot records

**Problem.** `rollup` reads 57 GB to scan a few fields of one table 35 times, while 1.2 GB of its budget lies idle: only a whole object could be pinned.
`join` fetches a hot record each time that it is wanted.

Times are **single runs** of `bench/phases` at 16 GiB, 16 threads, 8% local and 16 lenders, at 25 Gbit/s and 100 µs, on a noisy virtual machine of 32 EPYC cores.
The later build also has [the cheaper rounds](store-rounds.md#second-steps). Every answer was right.

## Fields that are swept again: kept

The second time that a line's field is fetched, it is packed into room that the budget grants. Streams then ask only for their other fields.

| | Before | After |
|---|---|---|
| `rollup`, GB read | 56.6 | 28.7 |
| Its three scans, s (all-local 2.6) | 4.7 | 3.4 |
| Its look-up; its update, s (2.5; 1.5) | 4.0; 2.2 | 4.2; 2.2, in a build that had the hot records too |
| The whole job, s (7.2) | 13.7 | 12.5 |
| `bench/regress --core`, GB read: `rollup`, `pagerank` | 2.20, 3.25 | 0.90, 2.60 |

With 3 threads at 3 GiB, on loopback and a crowded machine, `rollup` read 5.3 GB for 10.6 and took 4.9 s for 4.6. So no gain in time is shown on a fast link.
**The roofline** of the scans is now the update's and the look-up's lenders; the link would carry what is left, packed, in about 4 s (an estimate).

| Choice | Why |
|---|---|
| By the line's version, not the object's | Each night's update moves the object's. It moves each line's too, so a stream declares its drains, and the kept version follows them |
| On the second fetch, not the first | A single sweep, as in `join`, then copies nothing and takes no room |
| First come, and no replacement | Any part of a long sweep saves as much as any other, and LRU would keep none of it |
| Served bytes still count towards pinning | An object that fits is better used in place than unpacked in each sweep |

Not built: keeping written fields, unpacking only when the loop arrives, and sharing the room evenly among threads, which a static schedule would want.

## Hot records: built, and taken back

The commit "Keep a skewed gather's hot records while threads wait for their lenders" has it, with its test. All threads share a table for each width, of an eighth of the budget.
A key holds the address and the line's version, so nothing is ever invalidated. Slots are filled once, from a sample of the misses, and readers take no lock.
Tables are made only while threads wait over 16 ns for each record.

| `join` at 25 Gbit/s | GB read | Probe, s | The job's user time; its waits for gathers, s |
|---|---|---|---|
| Without | 40.1 | 19.4 | 199; 21 |
| With | 31.1 | **23.6** | 246; 8 |

**The wrong guess** was that a look-up costs 8 ns. It cost about 20, four times for each row, on cores that already wait for memory. A third of the gathered bytes hit, where we expected half.
And the waits that switched it on were hardly the link's, which was two thirds full at most. It should pay at 10 Gbit/s or less, or with a table that fits the processor's cache; neither was tried.

## Attempts to break it

By an engineer who did not write it. No field was stale. [Kept fields broke the budget](bugs/kept-fields-hold-the-budget-up.md), which is mended.

A tuned C program swept 512 MiB of 104-byte rows nine times after each change, with 3 threads, both ways, in a budget of 128 MiB. Its 40 rounds gave the stock build's sums, through two kills and five pauses of lenders. It peaked at 118 MiB. The changes were:

- updates of a field, of a few of its cells, of one byte in it, and of every other row; and three such at once, beside two readers of another field;
- scatters, random additions, and atomics, also beside an update and readers;
- plain stores, `read`, `memmove`, and `MADV_DONTNEED` of pages and of whole lines;
- `realloc`; `free` and a new allocation; and a fork in which both sides update.

Only read: each drain that a stream declares has one ticket and one line, and moves that line's version once, before the ticket is done. So the kept version can lag but never lead, and a lag drops the line's fields.

Not tried: more than 5 threads, direct I/O, and signals. Kept fields count as buffers where a hashed gather asks whether room is ample, and where shared lines earn frames. That may cost time, and was not measured.

# Gathers: three designs

**Problem.** `join` probes 713 MB of hash tables 160 million times, and then reads two columns by the row that it found,
in batches of 1,024. All-local that takes 140-220 ns a row, depending on the machine. A round trip takes 35 µs or more.

All figures are for 4 GiB, 8% local, 4 threads, 12 lenders and 20 µs, from single runs. *Xeon* is a virtual machine with
2 MiB of L2 a core, which was busy with other work throughout; *EPYC* is an otherwise idle one with 512 KiB, whose
all-local probe still varied from 5.6 to 8.2 s. So only large differences mean anything.

## 1. A hash table for each window (commit 671a9d5, the Baseline)

The scout entered each line in an open-addressed table, of 16,384 iterations, and the real loop probed it. That is
indifferent to control flow, fetches a hot key once a window, and forwards stores for free.

The study had warned that hashing costs 2-3x. We guessed that a table of a few hundred KiB would stay in L2, and so be
exempt. It did not: the probe took 23.6 s against 8.9 s on the Xeon, and in the scout's and the loop's profiles the table's
loads were the largest items, 36% and 29%. Each is followed by a branch that depends on it, in each of four passes.

## 2. A trace, and long blocking windows (commit a9ef94f)

Lines are kept in the order in which the loop will use them, and an access looks at the cursor and the next entry. Later
rounds are merged in by iteration; a few stragglers go to a small table instead. Windows grew to 65,536 iterations, to pay
for seven rounds each.

The table's misses went, and the bookkeeping took their place: with 16-byte entries and 24-byte wants, a window no longer
fitted any cache, and scanning it stalled. The buffers also squeezed the residents. The one run (34.7 s) was spoilt by a
bug in the cache, so this design has no clean figure.

## 3. A compact trace, scouted one window ahead (kept)

Entries have 8 bytes, and the scout notes its wants without a call. It can stop and resume, so it works on the *next*
window, in second buffers, a round at each tenth of the current one, and a slice whenever the batch's second loop is
waiting for its own round trip.

| Xeon, seconds summed over threads | Design 1 | Design 3 |
|---|---|---|
| Waiting for the tables | 14.0 | 2.3 |
| Waiting for the column, once a batch | 12.1 | 4.4 |
| Bytes of the tables fetched | 4.15 GB | 4.86 GB |

The cost is in the last row: a hot key is now fetched each time that it is wanted, unless the section is aligned.

## What else was tried

| Change | Result (EPYC, the probe) |
|---|---|
| Windows of 32, 16, 8 Ki iterations | 15.6, 15.6, 14.2 s in one series; 6 Ki against 16 Ki, 17.0 against 14.8 s in another. No clear best; 16 Ki needs less memory than 32. |
| Lenders poll for 50 µs, not 4 ms | 14.5 s against 11.8 s. Polling stays. |
| A resident column prefetched by the scout | Its load was 40% of the loop: the slice that runs during the wait evicts what was prefetched. It now goes through the trace, which prefetches just in time, but that prefetch stalls for nearly as long (31%). No measured gain. |
| A `match` on a line's home, in the sort | A jump table, 24% of the sort on the EPYC. Now a test. |

## What is left

The waiting is mostly gone, and the job is bound by instructions. On the EPYC a row costs about 65 ns in the scout, 65 in
the real loops, 30 in the sort and 50 in the kernel and checksums. The scout computes each key's hash three times, the
third only to learn that 98% of rows are finished. Remembering an iteration's state between rounds, instead of replaying
it, is the next design; the study's hand-written probe did that, and took 143-164 ns a row.

That became [the fourth design](sections-suspended-scouts.md).

# Scouts: suspending an iteration, instead of replaying it

**Problem.** With [the third design of gathers](sections-gathers.md), `join`'s probe took 16.9 s on the EPYC against 5.6 to 8.7 s
all-local, and hardly waited. A row cost about 1,200 instructions. The scout ran every iteration again from its start in each
round, so a probe hashed its key three times, and a chain of *d* links cost *d*²/2 look-ups. The last replaying commit is e9ce86d.

The figures are single runs at the defaults. *EPYC* is an idle virtual machine, but not the same one each time: its all-local
probe is given with each series. The Xeon's cores were shared with other work, and the same binary took 10 s and 20 s there
within minutes, so it gave only proportions.

## The design

An iteration that needs a line saves its live values in a *record*, and the next round jumps straight back to that load. Which
values are live is worked out on the scout's own code. A record names its line by an index into the trace, checked against the
address at each use, never by a pointer: a section may lose its buffers between rounds, and a scout must not trap.

The scout no longer reads the trace, so its rounds need to be put in order only once, at the end. An entry became a line and a
pointer, 16 bytes, which took the real loop's look-up from 32 instructions to 12.

## What it gave, and what else it took

| Step | Probe, EPYC | All-local there |
|---|---|---|
| Records, tables striped over six pairs of lenders (under a profiler) | 14.4 s | 8.0 s |
| The same over two pairs | 11.4 s | 8.0 s |
| Two pairs, on a quicker host, without [forecasts](pass-forecasts.md) | 9.4 s | 6.1 s |
| With them | 8.9 s | 6.1 s |

**Wrong guess: that instructions were all.** Records took the scout from about 500 instructions a row to 190, and on the Xeon
its time did not move. A record had 96 bytes, and a window of them does not fit any private cache; beyond its L2 that machine
moves 5 to 10 GB/s a core. We count about 1,250 bytes of traffic a row. What helped a little: prefetching the records;
overwriting those just read; recomputing a field's address and a splatted vector instead of saving them (104 bytes to 80); and
leaving a few stragglers in a list beside the trace, where merging them had moved every entry (5% of the Xeon's samples
for 1%; no difference on the EPYC).

**Wrong guess: that short windows would therefore win.** Timed in turn within one run, so that noise cancels, in ns a row:

| Iterations in a window | 4 Ki | 8 Ki | 16 Ki | 32 Ki |
|---|---|---|---|---|
| EPYC | 321 | 234 | 205 | 177 |
| Xeon, busy | 486 | 383 | 358 | 335 |

A window has a fixed cost of about 0.7 ms: seven rounds, the last four of them for a few hundred rows, came to 23 sends and 72
requests. So an object whose gathers follow from each other is striped over two pairs for each four cores, in slabs of up to
128 MiB; its arena had grown into about 140 slabs, by our count. Windows have 32 Ki iterations, if the budget allows. We built a loop that finds the
best length by timing (22a1216), and removed it: no machine preferred a short one, and its trials cost time (a probe of 8.3 and
9.1 s, against 8.1 s).

**Mapping buffers cost 10 of 60 CPU seconds** on the Xeon: 10,814 loans in a run, as windows grew back after each of rayon's
splits. Returned buffers are now kept for a quarter of a second, and that fell to 0.4 s. On the EPYC the same change gained nothing
that we could see.

## Not built

- *One pipeline instead of windows,* in which every send carries all stages. It would fit the L2 only with all three objects on
  one lender, which no real cluster can promise.
- *Keeping only the tables' control bytes local* (42 MB), which would save the first round. They lie between the buckets, so it
  needs residents made of pages, and a scout that knows which pages are there.

# Warmth: a resident under a scout that feeds slivers

**Problem.** polars' group-by probes a resident hash table, and pushes onto a vector that is in slivers. At 4 GiB it took 12.7 s, against
2.8 s all-local. Half of the samples were in the loop and its scout, and four fifths of those were on four instructions: the loads of the
table's control bytes and of its bucket, once in the scout and again in the loop. The scout missed the processor's cache one load at a
time, as the stock program does. A window later the loop missed again.

All runs here are single ones, at 4 GiB with 8% local, on an idle virtual machine of 8 cores. Its neighbours were busy, and the same
design's phase took from 7.7 to 10.1 s, and once 13.4. So the last row below is its best run.

| Design | The group phase | Verdict |
|---|---|---|
| Windows as long as slivers allow | 15.2 s | The start. |
| Windows of 4,096 iterations, so that the loop finds the lines still there | 12.7 s | The loop still lost about 100 ns a push on those loads. We suspect its translations, not its lines; we had no counters. Not committed. |
| The scout notes a record and suspends; it and the loop prefetch twelve notes ahead | 7.7 s | Chosen. Those loads fell from 8,700 samples to under 400. |

A prefetch at the moment of suspension would have been simpler, but a round is thousands of records long, so it would be as cold as
before. The notes are needed anyway, for the real loop. That is paid its credit in steps of about twelve notes, and the runtime prefetches
between steps; so nothing changed in compiled code.

Gathers in the same nest use it too: `ledger_chains`, whose buckets are resident and whose nodes are not, went from 34.0 to 28.7 s. In nests
without slivers it was not tried.

## Longer windows surprise their scouts

A scout does not see its own window's stores. So it misses the `realloc` of a vector that is pushed to twice, and more often in a longer
window: 56,000 misses, against 12,500 with 4,096 iterations. A window of over 8,192 now shrinks when it has had more than two: 27,000 misses,
and about 2.3 s of waiting over four threads instead of 4. Our first version changed nothing, as it counted the misses that the frame hears
of, and these happen in a callee.

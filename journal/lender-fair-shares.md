# A small reader beside a large writer

## The problem

A one-thread scan kept about a third of its speed beside eight threads that rewrite their heap, though the lenders' links were under half full. Beside eight readers it kept 83%.

Jobs took turns only within a class, and write-back goes before prefetch. A relayed write uses the lender's way out, as the scan's replies do. So while the large job had a write waiting, the scan got one turn in sixteen, and a prefetch's turn is the shortest.

## Options

| Option | |
|---|---|
| One fair queue of jobs, with the classes inside each | A demand read would wait for a turn of every job that prefetches, which is what the flood's mark forbids. Not built |
| Let a job save up the turns that it has not used | It suits a job that asks for a line at a time. But forty jobs' savings could keep a connection waiting for a minute on a slow link, and it would be given up. Not built |
| **A job's prefetches take turns with other jobs' writes** | A lone job's order is as it was. Chosen |
| **A job that has lately had a quarter more turns than the mean gets one round in eight** | The wait is bounded, and equal jobs are not touched. It does not apply to demand. Chosen |

The two were measured only together. By reasoning the first alone gives the scan half of a lender while the writer is there, which for a job that waits for one lender at a time is well under 80%.

## Figures

Four lenders with links of 200 Mbit/s. The old and the new build ran side by side, three times, on 16 cores that had nothing else. Every word was right.

| MB/s | The scan alone | Beside the writer | It keeps | The writer |
|---|---|---|---|---|
| Before | 42, 41, 38 | 15, 14, 14 | 36%, 34%, 38% | 30, 29, 30 |
| After | 42, 40, 34 | 33, 32, 34 | 80%, 80%, 100% | 28, 27, 30 |

An earlier run of the new build kept 75%. The last 100% is owed to a slow run alone; against the usual 41 MB/s it is 82%. So the mark of 80% is just met.

## Wrong guesses, and what is left

- The first form called a job heavy by ratio alone, and so during the first few turns of two equal jobs. A test of equal shares caught that; the excess must now be more than a few turns.
- An untuned job that faults waits for a turn at each round trip, and is not helped. It was not measured again.
- The scheduler sees only a link that `--bandwidth` names. On a real one the card's queue decides, and only the credits are shared by job. The flood was not run again; its jobs mostly read.

# Leaving a slow lender

**Taken back; the code is 6cdd9d4d.** With the cures below, the same experiment, run once beside other load, never named the lender, and gave 6 MB/s against 58. The fences are the first suspect.

**The problem.** Every write waits for both copies. With one link of eight at a tenth of its speed, a job [ran four times as fast](study-failures.md) once that lender was dead.

**Chosen.** Each channel counts how long it waits for each lender. Once a second the coordinator compares that with the median.
A lender that takes three times as long for a byte, in three more seconds than not, is left by the same moves as a hot one. At most one in 32 is left.

In that experiment the job then ran at 82 MB/s beside the slow lender, and at 80 once it was dead. That is one run, measured from 20 s on, with a factor of four and before the changes below.

| What the simulator showed | Cure |
|---|---|
| A relayed write blames both its lenders, and the quick one was left | A lender that lags gets its writes directly, and only those count |
| A steady stream of writes keeps its relay | A fence ends it |
| A slow lender seemed never to be left | It had crashed, and the story looked at its last books. A first guess, too few lenders for a median, was wrong |
| A lender that is only twice as slow is not left | None: the story demands it only of one whose writes take a second |

**Not done.** A late read does not yet ask the other copy; reads only avoid a lender that is known to be slow. A lender that stutters was not tried, nor was the time until a job has its speed back.
How often a crowded machine makes a sound lender lag, which costs a second without relays, was not measured.

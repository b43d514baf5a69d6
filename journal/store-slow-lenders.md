# Leaving a slow lender

**The problem.** Every write waits for both copies. With one link of eight at a tenth of its speed, a job [ran four times as fast](study-failures.md) once that lender was dead: 15 MB/s against 69.

**Chosen.** Each channel counts how long it waits for each lender. Once a second [the coordinator](../crates/store/src/protocol/coordinator/pace.rs) compares that with the median.
A lender *lags* if a byte and [a round trip](bugs/healthy-lender-is-called-slow.md) both take it three times as long, and its load does not explain that: another bears as much without being late. After two lags more than not, its writes are no longer relayed,
so that the blame falls on one lender. After four it is left, by the same moves as a hot one. At most four were left, or a quarter of all, until [the verdict was shared](#by-the-rate-of-service-with-one-verdict).

A read that alone is late by an eighth of the patience, 50 ms on a quick network, goes to the other copy. A reply lands in the caller's memory, so both cannot be asked at once, and the first connection is closed.

**Measured** on a crowded machine, one run each. Four threads rewrite 256 MiB on eight lenders with links of 400 Mbit/s; every word was right.

| One lender | Named after | Speed back after | MB/s beside it | Once it is dead | Without the fault |
|---|---|---|---|---|---|
| Has a tenth of the link from the start | 9 s | 13 s | 82 | 84 | 90-95 |
| Runs a tenth of the time | 6 s | 8-10 s | 83 | 80 | 93 |
| Stops for 20-300 ms, a quarter of the time | Never | | 87 | 84 | 93 |

The mark is 0.9 of the normal speed within 10 s. Seven lenders give 0.88 of what eight do, and the first row is late: on so slow a link the writes that are already queued take 6 s.
The lender that stutters is 2.3 times as slow as the median, and leaving it would gain nothing here. With links of 1 Gbit/s the job ran at 198 MB/s beside it and at 195 without it.
No lender was named in three runs of `rollup` on 120 lenders that share 16 cores, with one killed.

## What failed

A first version, 6cdd9d4d, was taken back because it never named the lender on real sockets. It ended a lagging lender's relays by fences, and compared its reads with the median's.

| What was seen | Cure |
|---|---|
| A relayed write blames both its lenders, and the quick one was left | Only direct writes count, or a wait that is far longer than any other lender's |
| A steady stream of writes keeps its relay | The channel lets the relayed writes end before it sends more |
| The job waits for the slow lender for whole seconds, and has no others to compare it with. That was taken for an acquittal | The sums fade by half each second. This took the naming from 13 s to 9 |
| A slow lender's count of bytes comes in lumps, so it often seemed to have more load than the median | Compare with the most that any lender bears without being late, and count writes too |
| On idle cores the others were awaited for under a millisecond a second, and dropped out of the sums | A lender stays in while it has time or bytes |
| Asking the other copy hid a lender that loses large packets, as its connection was never given up | A late read also has its lender probed with a large packet |

**Not done.** A job whose data is on only two lenders finds none slow; [three were mended later](bugs/slow-lender-is-never-left-among-three.md). One that only reads avoids a slow lender, but may never name it. Writes go to the slow lender until their slab has moved.

## Attempts to break it

The flood's `records` ran once for each figure, on five cores of a crowded machine.

| | 1229e506 | e25f57c8 | With [fewer probes](bugs/late-reads-flood-a-link-with-probes.md) |
|---|---|---|---|
| 6 jobs and 18 lenders: a demand read's p99 wait at depths 0, 1, 8 and 4,096, ms | 3.4, 4.9, 5.8, 16 | 2.1, 131, 16, 2.9 | 1.7, 2.4, 2.4, 4.9 |
| The same without credits, where every read is late: MB/s from depth 8 on | 20-22 | 20-22 | not run |
| 40 jobs and 120 lenders, from depth 8 on | 2-3 MB/s, waits of 2.5-5 s | 2-3 MB/s, waits of 3-8 s, beside a build | not run |

All three miss the mark for the wait at the small size. The collapse at the full size is older than late reads, and [has been mended since](store-overload.md).
A reader that follows a writer while lenders pause never read a stale value (`flapping.rs`). [The simulator's story](changed-tests.md#the-slow-lender-may-be-one-of-the-last-two) demanded too much on three seeds.

## By the rate of service, with one verdict

A second study of failures, at 902e5cdf, found the rule above wrong in both directions.

| Seen | Cause | Now |
|---|---|---|
| Ten jobs on 30 equal lenders with full links of 20 Mbit/s named 7 of them slow. In the flood, 7-13 were named and copies moved | A late lender's load excused it only if no punctual one bore as much. But all full links bear the same, however long their queues | A late lender lags only if what it moves for all jobs, in the time for which it is awaited, is under half of what the others move. The ten jobs name none |
| With six of 16 lenders running a tenth of the time, a job kept 0.17 of its speed for good | It left at most four. And six slow lenders with their relays make twelve look slow, the median among them | Any number under half may be left. Relayed waits are compared with the lower quartile |
| Every job had to suffer a slow lender for itself | The finding went only to `farside status` | A lender that a third of its users find slow says so in every answer, and all jobs leave it. So they do a host or a rack of which most lenders are slow |

A lender's count of written bytes now includes what has arrived of writes that are not complete. By reasoning, not by a measurement: on a full link the jobs' writes advance side by side, and end together after seconds in which it would seem to move nothing.

| Option | Against it |
|---|---|
| Each lender measures its own bytes for each busy second, and nobody waits for anything | It would delete the jobs' counts of waits. But a lender cannot see a slow way in, the usual real fault; and a half-received write may as well be a slow job's, or a slow relay's. Bytes for each second also differ tenfold between gathers and ranges |
| One job's finding is the verdict | One compute node with a bad cable would move everybody's data |
| Jobs also vote for a lender | A job with small reads finds a narrow link punctual, and would outvote the writers |
| Only the verdict counts, and not a job's own finding | A job whose own way to a lender is slow would stay there all night |

These four were judged on paper. So the evidence is still each job's; only the verdict is shared.

**Measured,** one run each on a machine with a load of 200. Four threads rewrite 1.5 GiB on 16 lenders with links of 250 Mbit/s, and six lenders of one host then run a tenth of the time. Every word was right.

| | The six are named after | Speed in the last 8 s |
|---|---|---|
| The study, on a quieter machine | Four at most | 0.17 |
| With the changes above | 23-35 s | 0.16, after 35 s |
| Also, a lull acquits nobody | 7-18 s | 0.39, after 45 s |

The first try counted a period in which a lender was hardly awaited in its favour. But among six slow lenders the job waits for one after another, so each count went down about as often as up.

**The mark of 0.8 within 10 s is missed.** With these links ten lenders can give only 0.63, and the job's copies of 1.1 GiB move one at a time from each source, over the same links. No run went on until they all had. Next: one finding on a host should make its other suspects slow at once, and writes should not wait for a slow copy that is being replaced. The flood was not run again.

## Two pulls from each source

**That miss was mostly the experiment's.** Its job had 3 GiB of copies, and the ten sound lenders held 2.5 GiB, so it could never leave. With half the heap, and five of 16 lenders slow, the same code was back at 0.8 after about 14 s.

Of those, 5 s went to the verdict and 8 to the moves. A source serves one pull at a time unless writes are held, and that pull's turn lasts until the slow lender has answered its fence. Now a slab that leaves a slow lender may take the second place too.
The old and the new build ran side by side, three times, with one rack of five running a tenth of the time. Every word was right.

| | Named after, s | Speed in seconds 8-10 | 10-12 | 12-14 | Seconds lost in all |
|---|---|---|---|---|---|
| Before | 5.2, 5.0, 5.9 | 0.30, 0.19, 0.26 | 0.23, 0.41, 0.39 | 0.49, 0.44, 0.50 | 10.5, 9.9, 9.0 |
| After | 5.2, 5.7, 4.8 | 0.61, 0.36, 0.70 | 0.89, 0.95, 1.02 | 0.89, 0.88, 0.91 | 8.1, 8.0, 7.1 |

So the job has 0.8 of its speed from the tenth second on, which just meets the mark. The price: during the moves it all but stands still for two seconds, at 0.03-0.2, and a repair may wait for one of those pulls.

**What gained nothing.** The new build also left a rack as soon as most of its lenders had lagged once without a relay. The verdict came no sooner, so that was taken back: the commit is "Leave a slow rack a period sooner…", and "Take back the earlier verdict…" reverts that part.
The figures above include it. By reasoning, the time goes into the relayed writes that are already queued, which neither convict nor acquit.

# Samples that looked like a crawl

**Problem.** In a third of its runs at 16 GiB with 16 threads, `join`'s probe [left its plan](sections-fewer-sends.md#the-slow-runs) for its general version.
That took the job from 18 s to 28-40. Since the plan is [tried again](page-faults-first.md#the-design), such a run takes 21-23 s.

## The cause

A nest [crawls](escape-from-a-crawl.md) if its counted waits outweigh what another way would add, which is mostly twice its own work. That work is the thread's running time, less its time in the runtime and in looking ahead.
Those two are sampled, every 10 ms, for reports of 1 ms. So **the own work of one report can be far below zero, and that counted as a crawl without any wait.** It was meant to be right on average. By reading, two things break that:

- Running time is processor time less all the time in waits, also the part that the thread slept. So a thread with long waits seems to have hardly run, while its samples still count.
- A debt never falls below zero, and each report weighs by the time since any thread's last. While threads seldom report, one tick's samples of all of them count in full.

Both hold in the probe's first tenth of a second, when buffers wait for the room of the build's dirty lines.

We found it by a mend that failed. It excused each thread's first 250 waits, and the nest then escaped after 103 ms with *no* counted wait.

**Now** a report's sampled times are cut down to its running time. The rest, up to four samples, is [carried](../crates/governor/src/escape.rs) into the thread's next reports.
Cutting without carrying would overrate the own work, and so hide a buffer that really labours.

## Figures

The highest debt towards the general version, in ms. The nest moves at 100. `join` at 6 GB with 11 threads and 10 lenders, on half of a busy Xeon:

| | Highest debt |
|---|---|
| Before | 15, 19, 47 |
| First waits excused | 78 with the next row's switch; **100** without |
| A line counts as retired only once it goes | 38, 48 |
| **Samples carried** | 3, 3 |
| Samples carried, and first waits excused | 0, 0 |

At full size, in the setting of [the table below](#wrong-guesses-and-what-else-was-tried), the highest debt was 8 to 14 in nine runs, always in the probe's first third of a second, and none escaped.
**But neither did any of six runs of 0c93a12f in the same turns,** which had no trace. So the cure rests on the debts and on the test, not on a count of escapes. [Its seconds](main-job.md#after-the-samples-were-carried) did not change.

Other programs, alternately on that Xeon: 2 GiB, 8% local, 4 threads, three seeds. The outputs agreed. No gain or loss shows above the machine's noise.

| Far seconds | Before | Samples carried |
|---|---|---|
| `click-sessions` | 4.5, 5.4, 4.4 | 5.2, 4.9, 4.6 |
| `order-revenue` | 11.3, 11.0, 9.0 | 11.7, 9.1, 9.3 |
| `cdr_rating` | 5.2, 4.9, 5.1 | 6.3, 4.2, 4.5 |
| `basket-affinity` | 7.0, 7.2, 6.7 | 6.8, 7.1, 6.3 |
| `trade-marks` | 10.5, 8.2, 9.3 | 8.6, 8.8, 9.3 |
| `citation-hits` | 10.5, 9.0, 9.5 | 11.2, 8.8, 9.6 |
| `roaming_settlement` | 24.4, 20.2, 17.2 | 18.8, 19.2, 18.0 |
| `ledger_reconcile` | 29.2, 15.7, 13.1 | 22.5, 15.5, 19.3 |
| The same, side by side, four more times | 20.3, 23.7, 25.0, 23.3 | 21.5, 22.3, 24.5, 20.2 |

## Wrong guesses, and what else was tried

The commit "Try shared pairs and larger slabs for gathered objects, by switches" has these, and the next reverts it. `bench/phases`, 16 GiB, 16 threads, 8% local, 120 lenders with one killed after 6 s,
100 Gbit/s, in turns on a quiet machine of 32 EPYC cores. All-local took 8.5 s. Every answer was right. Bold runs escaped.

| | `join`, s | Sends, k, in calm runs |
|---|---|---|
| Before | 17.5, 17.9 | 1,627, 1,532 |
| Gathers copy from mapped lines | 17.1 | 1,439 |
| A line counts as retired only once it goes | **21.0** | |
| That, on 16 lenders and with no kill | 16.1 | 1,463 |
| That, and slabs four times as large for gathered objects | **20.7**, 16.7, 17.7 | 1,561, 1,691 |
| That, and all gathered objects on the same pairs | 18.2, 18.1, 17.4 | 1,579, 1,532, 1,513 |
| That, and both | 17.2, 20.4, **22.6** | 1,472, 2,134 |

- **Page faults on the index were not the trigger.** The escaped runs had about 2,000 faults, most of them in the build, and calm ones had up to 10,500. All three had the later mark, which may itself make an escape likelier. Neither it nor copying was kept.
  Copying has a danger of its own: such a batch has no version, so the next acquire throws it away.
- **Larger slabs gain at most 3%,** which these runs cannot tell from chance. And only lenders under 4 GiB would get them: on larger ones a gathered object's slabs already have their full 128 MiB.
  That does not pay for coarser room for repair. Four times as large slabs for `pagerank` gave 19.8 s for 20.6, in one run each.
- **Shared pairs save no time.** The sends hardly fell, and the waits for the columns grew from 8-12 thread-seconds to 14-15. With larger slabs too, two of three runs copied 9 and 17 GB, where a repair needs under one.
  We take it that those lenders were saturated, and their slabs spread.
- **Lenders that never poll use no less time.** In two later runs they took 150 and 180 core-seconds in the probe, against 140-165, and the job 18.0 and 20.1 s. Their time is the reading of records, and the kernel.
- In calm runs, 120 lenders with a kill cost `join` about 10% more than 16 without, which had one run. `pagerank` took 20.6 s against 18.2, which is 13%.

## What is left of `join`

The probe's cores are busy for nine tenths of it: about 130 s of user time, against 112 all-local, and 65 s in the kernel, for 1.5 million sends and 40 GB.
In a profile, no function of ours but the sort's one pass has over 1.5%. Generating and building each lose another 1.1 s. So 1.5x needs about half of the kernel's time gone, and both of those.
By estimate, half of a batch's sends are for its last 3% of records, so a lender that completes a probe is still the one large step.

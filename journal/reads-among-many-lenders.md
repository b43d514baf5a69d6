# Why reads did not scale with lenders: a study

**Problem.** At 16 GiB, 8% local and 16 threads, `join` took 1.78 times its all-local time on 16 lenders, and 2.69 times on 120 with one killed. The marks are 1.4 and 1.5.

This page has a study of 902e5cdf with throwaway switches. What was built from it: [hot means saturated](store-hot-means-saturated.md), [two batches ahead](sections-two-batches-ahead.md), and [gathered objects stay on their lenders](store-gathered-objects-stay.md).
Its machines were disturbed, so believe counts before seconds. *EPYC* is 16 threads at 16 GiB, and *Xeon* 8 threads at 8 GiB.

## The probe's time

Thread-seconds on the EPYC, one run each. All-local: 140.

| Lenders | Loops | Slices | Sorting | Sending | Polling, receiving | Waiting | Rest | Sum | Sends |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 55 | 43 | 22 | 34 | 28 | 39 | 17 | 238 | 1.4 M |
| 120 | about 55 | 39 | 30 | 94 | 35 | 157 | 19 | 429 | 3.5 M |

**The roofline** is a probe written by hand, with the same rounds over bare sockets: 71 thread-seconds without its waits, against Farside's 200. If a lender completes the chain it is 37, with a third of the sends.

## Causes

1. The balancer called a lender hot at five times the mean of all, so every object on under a fifth of them was hot. It copied 1.7-15 GB during `join` and 6-10 GB during `pagerank`. Requests were grouped only between two copies, so a round went from 24 requests to 41-130.
2. Only the loop hid latency, and it is a quarter of a batch's work. Nine round trips had to fit into 1.6 ms, and a sleeping lender answers in 0.3 ms or more.
3. A send costs the job 25 µs, and some 40% carry only stragglers.
4. The machinery: 40-46 s of user time on the Xeon, against 12 by hand.

## Each switch

Xeon, 120 lenders, single runs unless there is a range. They accumulate. The all-local probe took 5.4-9.2 s.

| Switch | Probe, s | Sends, k | Waits, s |
|---|---|---|---|
| None | 10.2-14.7 | 805-1,284 | 11-32 |
| No extra copies | 10.6 | 847 | 12 |
| Two batches ahead | 8.9 | 843 | 3.7 |
| The index stays on its pairs, and the sort has slack | 9.4 | 648 | 1.2 |
| Slabs four times as large | 8.7 | 641 | 1.5 |
| Stragglers ride in other threads' sends | 7.4-7.5 | 342-389 | 2.6-4.5 |

With all of them `join` took 19.8 s (18.3-22.9) against 29.1 (24.8-38.5) on 120 lenders on the EPYC, and 17.2 against 18.8 on 16, which is within the noise. Riding lengthened polling there, and was not shown to gain.

## What failed, and wrong guesses

- Confining the index, or running two batches ahead, with the old balancer on: 24-26 s and 12.0 s.
- Combining long rounds among threads: 8.0 s against 7.5. Batches of 16 Ki rows: 8.0 against 7.3.
- A cache of hot rows, simulated: 16 Ki rows hit 18-30%, 1 Mi 40-55%, and 8 Mi 57-72%. Tables that hit are too large to be cheap.
- No byte is wasted, and no lock showed in a profile.
- Four small jobs side by side seemed to show a large loss from sharing one process. They were different jobs. Four real `join`s probe in 1.24 times the all-local time, against 1.47 for one.
- `pagerank`'s rank loop is not limited by the number of lenders: the program takes 149 of its 194 thread-seconds.

# A wrong plan crawled wherever round trips were slow

**Status:** two causes are mended. A random plan can still take seven times as long as none.

- **Found by:** the long checker, on crowded cores: [a round of `deal`](../long-checks.md) took over two minutes under a random plan.
- **Reproducing it:** crowding mostly makes round trips slow. So the checker's clients ran its rounds without faults, on a playground with `--latency 1ms --job-bandwidth 50MB/s`, or with 4 ms and 20 MB/s. There was no spin and no convoy.

## Loops that had ended kept their memory

That `deal` had no plan, and went by page faults. They had 14 MiB, against 27 untuned: earlier loops still held 4 MiB of pins and 6 of buffers, which only another rewritten loop would have made them give up.
Now, each time that a budget's worth has been evicted, the cache asks for the buffers of threads that have entered no nest since the time before, and for forgotten pins.

| A round of `deal`, twice | Seconds | Faults in the whole run |
|---|---|---|
| The C client, untuned | 10.8, 10.7 | 20,000 |
| The Rust client under plan 9 | 23.1, 22.8 | 76,000 |
| After the fix | 14.2, 12.2; and on busier cores 16.2, 15.7 | 49,000 |

The test is `crates/sections/tests/ended_loops.rs`.

## The governor judged a trial by its first miss

A trial's periods last 4 ms. When a round trip takes as long, page faults were given one to four iterations, and lost, although a few dozen faults would have mapped all that the loop needed. Each loss then paused all trials for 32 times as long.
A nest now *crawls* if its overhead has been over 16 µs for each iteration, both lately and for about a second. No other nest is governed differently.

| Each step adds to those above; one run each | Rounds in 35 s at 1 ms, under three plans | A round of `select` at 4 ms, under two plans, s |
|---|---|---|
| Untuned | | 4.8 |
| Before | 35, 15, 38 | 30, 58 |
| Trials grow to 1,024 iterations, and a loss holds back only the loser. This row has the first fix too | 41, 26, 45 | 37, 48 |
| All sections that are to blame go to faults together, and a tie no longer leads back to the plan | not run | 30, 45 |
| The program's own time is ignored; and from 250 µs an iteration on, page faults are favoured, by up to four times | 45, 26, 38 | 22, 36 |
| The crawl must have lasted | 45, 30, 42 | 19, 34 |

- **A wrong guess:** that a crawl has eight times more overhead than own time. Waits for a core, or at a barrier, count as the program's own, and were up to two thirds.
- **What failed:** without the last row, healthy joins in `bench/fleet/mixed` passed for crawling during single waits. They read 623 and 607 MiB by faults, against 404 and 375 before, and 165 and 370 with it.
- **Not explained:** `select` stays four to seven times slower than untuned.
- **Cost:** in a made-up nest whose every mode crawls, trials take under 15% of the time. No real program of that kind was timed.

The tests are the two about crawls in `crates/governor/tests/replay.rs`. The reproducer's scenarios then passed once, with 26 faults, on five cores beside a build; they seldom failed before.

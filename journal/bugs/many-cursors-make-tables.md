# An untuned partition wrote five times as much as it used to

**Status:** mended. It was never released.

- **How it showed:** `switches_change_only_the_speed` gave up after 600 s on a busy machine.
- **Cause:** many cursors half fill their lines, which then [counted as tables](../paging-by-the-run.md#second-steps), and were written whole again and again. The back-off for whole lines stops at half a line, so it never held a table back.
  Besides, `--without pacing` evicted without leaving ghosts, so the guard against thrashing was blind. That part was older.
- **Fix:** a thread makes no table while over a 32nd of its pages keep coming straight back; and evictions without pacing leave ghosts.
- **Test:** `a_job_whose_pages_keep_coming_back_makes_no_tables` in `crates/governor/src/paging/fetch.rs`; seen to fail without the fix. The ghosts have no test of their own.

These are GB written, in one run each. The first job is the stock `pagerank --mb 64 --threads 3` in 48 MiB; the second is the hot table of 80 MiB beside a scan, in 128 MiB.

| | `pagerank` | The hot table; and its faults |
|---|---|---|
| Before tables (286d7bff) | 1.1 | |
| With tables | 4.8, 5.5 | 1.46; 1,034 |
| No tables at all | 1.1 | 1.79; 7,092 |
| Only cold lines with no setbacks become tables, and each return is a setback | 1.6, over 2.2 | 1.69; 8,013 |
| **No tables for a thread whose pages keep coming back** | 1.1 | 1.46; 1,018 |

With every mechanism switched off, `pagerank` had written 20 GB after 24 s, and at 286d7bff it had not ended after 63 s. With both fixes its tuned build ended after 10 s and 2.4 GB, on cores that were less busy.

## A second cause

The outside checker's untuned `deal`, with 512 cursors for each thread in 48 MiB, still thrashed at times, and once waited for over two minutes.

- **Cause:** the guard against thrashing seldom came on. Ghosts lay in one table with two entries for each page of the budget, where each line had a stretch at a random place. The lines of a heap of twice the budget
  overwrote each other's, so a third of the pages that came straight back looked cold and another third only warm. Besides, each thread judged by its own last 64 MiB, which is twice all that such a job can hold.
- **Fix:** each line keeps its own ghosts. The guard goes by the job's last budget's worth of fetches, and also holds back pages that have come back only once.
- **Test:** `thrashing_ends_within_a_budget_however_many_threads_share_in_it`, in the same file. It uses the new interface, so it was not seen to fail; the runs below are the evidence.
  A test with real threads fetched 7 to 11 times its heap before and 3 to 6 times after, which is too close to be sure on a busy machine, and was not kept.

MiB fetched, in each run:

| | Four threads deal 80 MiB | Two deal 32 MiB, among reads | A third script |
|---|---|---|---|
| Release 0.2.1 | 330, 368, 362 | 145 | 327 |
| Before | 850, 672, 1,036, 775, 993, 844, 836 | 3,320, 4,002, 3,648, 3,085, 1,566 | 733, 735, 2,605 |
| Own ghosts; each thread judges by an eighth of the budget, and holds back cold pages too | 468, 396 | 431, 432 | 519 |
| **Own ghosts; the job judges by one budget** | 436, 428, 478 | 614, 522, 521 | 739, 522 |

The third row was not kept: one table's return switched its guard on, and stock polars took 74,000 faults instead of 41,000. The last still moves 1.3 to 4 times the release's bytes, but no longer has a bad mode.

With [the later rules for fetches](../paging-fewer-round-trips.md) the three take 301-360, 240-280 and 264-271 MiB.

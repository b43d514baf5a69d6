# An untuned partition wrote five times as much as it used to

**Status:** mended. It was never released.

- **How it showed:** `switches_change_only_the_speed` gave up after 600 s on a busy machine.
- **Cause:** many cursors half fill their lines, which then [counted as tables](../paging-by-the-run.md#second-steps), and were written whole again and again. The back-off for whole lines stops at half a line, so it never held a table back.
  Besides, `--without pacing` evicted without leaving ghosts, so the guard against thrashing was blind. That part was older.
- **Fix:** a thread makes no table while over a 32nd of its pages keep coming straight back; and evictions without pacing leave ghosts.
- **Test:** `a_thread_whose_pages_keep_coming_back_makes_no_tables` in `crates/governor/src/paging/fetch.rs`; seen to fail without the fix. The ghosts have no test of their own.

These are GB written, in one run each. The first job is the stock `pagerank --mb 64 --threads 3` in 48 MiB; the second is the hot table of 80 MiB beside a scan, in 128 MiB.

| | `pagerank` | The hot table; and its faults |
|---|---|---|
| Before tables (286d7bff) | 1.1 | |
| With tables | 4.8, 5.5 | 1.46; 1,034 |
| No tables at all | 1.1 | 1.79; 7,092 |
| Only cold lines with no setbacks become tables, and each return is a setback | 1.6, over 2.2 | 1.69; 8,013 |
| **No tables for a thread whose pages keep coming back** | 1.1 | 1.46; 1,018 |

With every mechanism switched off, `pagerank` had written 20 GB after 24 s, and at 286d7bff it had not ended after 63 s. With both fixes its tuned build ended after 10 s and 2.4 GB, on cores that were less busy.

**Still open:** the outside checker's untuned `deal`, with 512 cursors for each thread in 48 MiB, still thrashes at times. Ten runs fetched 383 to 7,555 MiB, and ten at 286d7bff 305 to 2,428. The cause is not known.

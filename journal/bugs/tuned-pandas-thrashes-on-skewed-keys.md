# Tuned pandas thrashes on skewed keys, as its sample takes their table for small

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Tuned counts, groups and `unique` "no longer thrash on millions of keys" (CHANGELOG.md), and take 1.5-2x (docs/start/python.md).

**How it shows.** Every time. `nunique` of 40 million rows with 4.8 million keys, in 160 MiB. Drawn evenly, it takes 4 to 10 s. If 88% of the rows belong to 20,000 regulars, it has not ended after 70 s and 434,000 page faults. All-local that takes 1.5 s.

**Who meets it.** Whoever has busy keys and a long tail, as customers and pages do.

**Cause** (confirmed by recomputing the estimate). `crates/driver/recipes/room.h` extended the sample by a power law: "new keys never come faster than they did between its two halves".
But the busy keys saturate, and hide the tail's linear growth. It estimates 0.74 million keys for 4.8 million, and would 8.6 million for 480 million. So the wheel's table runs on page faults.

**Fix.** The new keys of the sample's second half are extended linearly. That bounds any mixture of busy and rare keys, as new keys only ever come more slowly.
Merges, `factorize`, `duplicated`, `value_counts` and `np.unique` share the estimate. The skewed case takes 4,537 faults, and the even one 3,607.

| Option | Verdict |
|---|---|
| The line alone, and a whole sweep wherever it is too high | By the sums, 100,000 even keys in 40 million rows would then be put at 6 million, and cost a sweep that the power law spared. Not built |
| Judge by the keys that the sample has seen once | Only twice as tight there, and it needs counts in place of bits. Not built |
| **The line, and where it is too high, samples that are eight times as long** | Chosen. By the same sums, that case ends with the second sample, which reads 5% of the rows |

The two halves are now counted in one set of marks. Before, they had different shares of the hashes, and the line would have multiplied that noise by 300.
The share now follows the number of keys that fit, not the rows, so a small limit on a long column is no longer judged by a handful of marks.

**Test.** `recipes_split_only_the_tables_that_outgrow_a_jobs_room` has a long tail, which the old estimate took for small. `tests/bugs/tuned-pandas-thrashes-on-skewed-keys` checks the real pandas.

**Cost.** None if the rows fit, or the first sample has seen nearly all keys. Otherwise each further sample takes 32 faults or more, and together they read at most 4/7 of the column. Packages must be tuned again to gain.

**What is left.** Keys that all lie between the sample's 32 blocks are still missed.

# Tuned pandas thrashes on skewed keys, as its sample takes their table for small

**Status:** open. Its reproducer is `tests/bugs/tuned-pandas-thrashes-on-skewed-keys`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Tuned counts, groups and `unique` "no longer thrash on millions of keys" (CHANGELOG.md), and take 1.5-2x (docs/start/python.md).

**How it shows.** Every time. `nunique` of 40 million rows with 4.8 million keys, in 160 MiB. Drawn evenly, it takes 4 to 10 s. If 88% of the rows belong to 20,000 regulars, it has not ended after 70 s and 434,000 page faults. All-local that takes 1.5 s.

**Who meets it.** Whoever has busy keys and a long tail, as customers and pages do.

**Cause** (confirmed by recomputing the estimate). `crates/driver/recipes/room.h:79` extends the sample by a power law: "new keys never come faster than they did between its two halves".
But the busy keys saturate, and hide the tail's linear growth. It estimates 0.74 million keys for 4.8 million, and would 8.6 million for 480 million. So the wheel's table runs on page faults.

**A fix of the kind.** Extend the second half's new keys linearly, which is a true bound. Merges, `factorize`, `duplicated`, `value_counts` and `np.unique` use the same estimate.

**At 902e5cdf.** Not tried. There the tuned loops always ran.

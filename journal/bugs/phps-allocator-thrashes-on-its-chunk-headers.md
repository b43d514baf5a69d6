# A PHP script with 400 MiB of strings takes 45 times as long in a budget of 300 MiB

**Status:** open. Its reproducer is `tests/bugs/phps-allocator-thrashes-on-its-chunk-headers`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Data that is reused constantly must fit in the budget" (docs/reference/limits.md). Here that is 1.6 MiB.

**How it shows.** PHP keeps 400 strings of 1 MiB, and never rereads them: 18 s against 0.4, in both runs. Strings of 100 KB took 12 times as long, in 200 MiB.
Its allocator searches a list through the first page of each 2 MiB chunk. `chunks.c` does the same: 39 and 45 times stock, or 1.3 without the search. The job fetches **20 GB** in 7,904 faults.

**Who meets it.** PHP, and whatever rereads the headers of aligned arenas.

**Cause** (inferred). A fault on a line's first page, with a wholly mapped line behind it, counts as a sweep (`crates/cache/src/services/faults/mod.rs:160,340`). It gets a whole line, so the next header's fault does too. Whole lines never fit, and the hot pages leave with them. `--without prefetch` and `--without hints` do not help.

**A fix of the kind.** Judge a sweep by pages *used*, not mapped; or try single pages when the same lines keep coming back.

**At 902e5cdf.** Shows.

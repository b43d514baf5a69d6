# The general tier: run any loop ahead of its misses

**Problem.** A loop that the planner serves costs one to three times its all-local time, and one that it misses costs 100 to 1,000 times.
Of ten ordinary nightly jobs, five had not finished at 20x, and a rule for each new program was not converging. We wanted one
mechanism that bounds the damage for any code that we compile. A prototype with one thread and a private cache had taken twelve kernels from
90-1,300x to 4-14x by *runahead*: going on past a miss in a speculative copy of the program, only to find the next misses.

## The design

[ARCHITECTURE.md](../ARCHITECTURE.md#a-loop-that-no-pattern-serves) has the outline. It differs from the prototype in these ways, which were reasoned and not timed against it.

| Question | The prototype | Ours, and why |
|---|---|---|
| Where does speculation start? | At the access that missed, in the real frame. It goes on past returns, and the stack is copied back afterwards. | At the top of the next iteration or call, in a function of its own on the runtime's stack. Copying a stack back would erase other threads' stores to it. |
| How does it get beyond a short callee? | By returning into its caller's twin. | A twin that returns early raises a floor on the stack pointer, so the next episode starts in a caller. |
| How many times is a window run? | Once for each miss. | A few passes in a row, after which the real run tolerates misses until they have cost half a pass. |
| How does a callee know to use the shared cache? | All code always does. | The caller sets a thread-local mark, which the callee tests on entry. That works through pointers and across modules, and code that is served well pays one test for each call. |
| Which calls through pointers are safe? | Those to a marked address. | Those that a module has registered. All twins have one signature, so a wrong target does no harm. |

## Ten programs by a stranger

They were written without sight of Farside, with real libraries, strings, nested containers and files. The mark is none over 10x at its first run, and a median
within 3x. **The first run missed both:** four were over 10x, and the median was 5.7x. We then mended the tier for what they showed, so the last column is not
that of unseen programs; it spans the commits of that work. All are single runs at 4 GiB, 8% local and 4 threads, on [noisy machines](generality-table.md): a difference of a third means little.

| Program | What it does | All-local | First run (575330c) | Mended |
|---|---|---|---|---|
| `order_margin` | a hash join in C | 4.4 s | 1.3x | 1.5x to 2.0x |
| `seller_rank` | PageRank in C | 7.9 s | 2.6x | 3.0x |
| `freight_audit` | CSV files joined to `IndexMap`s | 10.2 s | 3.0x | 3.3x to 3.7x |
| `ad_attribution` | a parallel sort, then a join | 9.9 s | 3.4x | 3.3x |
| `referral_rings` | vectors of vectors, triangles | 8.1 s | 3.9x | 2.7x to 3.1x |
| `search_terms` | a `DashMap` of phrases | 16.4 s | 7.5x | 6.1x to 8.7x |
| `click_sessions` | sorts rows with strings | 9.3 s | **11.1x** | 1.1x to 2.1x |
| `basket_affinity` | a locked `unordered_map` for each product | 13.5 s | **stopped at 12x** | **stopped at 13x** (9x with hot lines mapped, below) |
| `stock_ledger` | range scans of `std::map`s of lists | 16.7 s | **stopped at 12x** | 5.8x |
| `depot_reach` | bounded Dijkstra searches on a grid | 5.6 s | **stopped at 12x** | **stopped at 22x** |

## What was added

| Fault | Remedy | Evidence |
|---|---|---|
| `memchr` faulted on each string: 3.4 million faults in `click_sessions`. | Library functions that only read a text get a copy of it, through sectors. | That phase went from 93 s to 3 s. |
| A twin could not see the next row of a file in C or C++. No program of the ten needed it, but any join that streams a file would. | The runtime imitates `fgets`, `getline`, `>>` and `strtol` on the stream's buffer. | 3 million look-ups by keys from a file take 8,000 misses. |
| A small hash table's list is a chain, and was walked by one miss for each node. | Walkers start from all of its buckets at once. | 2 million nodes are rehashed, iterated and freed with 14,000 misses. |
| A tree's iterator is a chain too. | Content-directed prefetching from the node at which the twin is stuck. | Iterating over a million nodes: from 760,000 misses to 2,300. |
| A recursive destructor had no loop to govern. | A loop's calls of its own function do not count as entries. | With the row above, freeing that tree takes 71,000 misses. |
| Misses came in clusters, and each fetched 512 bytes. | A thread learns when to fetch 8 KiB, and twins count clustered sectors for less. | `depot_reach` spends 8% of its time in twins, not 60%; it still misses the mark. |
| A load through a sector took about 100 instructions, and 45% of one twin's time went to imitating `memcpy`. | Calls for fixed widths, and copies from view to view. | `referral_rings` builds in 19 s, not 24, and `search_terms` counts in 94-109 s, not 116: both within the noise. |

## Wrong guesses

- **Mapping the hottest lines whole,** by samples of the twins' accesses, since the shared cache is only 4% of the budget. It was built and taken out. With most of the budget,
  `basket_affinity` counted in 87-120 s, not 142-152; but `volcano` gained nothing, and `freight_audit` took from 26 s to over 100 s, not 31-38. With half or three quarters,
  `basket_affinity` wrote 170-300 GB, for a cause that we did not find. With a quarter, nothing gained. The idea is worth another try.
- **Following only pointers to missing blocks.** A tree's upper nodes are mostly here, and each cut off its subtree. The walk has to go through them.
- **Making it harder to return from the general version.** The governor spent a tenth to a third of three runs back in a failed plan. A stricter trial changed nothing that we could measure.
- **Crediting a recursion's guesses by the real run's steps.** The same 71,000 misses.

## Where the time goes

The aim of 3x for loops in this tier is **not met**. In `volcano`, `search_terms`, `hooking` and GAP's `bc`, twins take 55-70% of a thread's time, and fetching 10-25%.
A twin takes two to seven steps for each real one: a pass for each level of dependent loads, and a third more for windows that are cut short. Each step costs 20-70 ns,
much of it for misses in the processor's cache. Only suspending an iteration at its miss, as planned slices do, would remove the repeated passes. [Strands](strands.md) now do that.

- `arg_sort` runs 3 to 11 steps for each real one, with 200 sectors in a round: each guessed comparison moves its cursors astray.
- `depot_reach` touches short pieces of about a hundred rows of a grid, one after another, in each search. It takes a miss for each.
- `stock_ledger` replays its files in 17 s by its plan, but the governor sometimes keeps the general version, which takes 60 s. Trials are too short to refill its lines.
- No narrow rule of the planner has been switched off and timed against this tier yet.

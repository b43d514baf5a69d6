# Growth: appends to millions of vectors

## The problem

Nearly every graph program loads its edges with `lists[u].push_back(v)`, and many a group-by does the same in a hash table. The append needs no fetch. But now and then a vector
is full, and the program copies it to a larger block and frees the old one. Both conflicted with the write buffer's claim, so the buffer drained, and the copy then waited for a read.
Such loops fell to the shared cache or to the general tier. `invert` in `title_similarity` took 59 times its all-local time.

All figures are **single runs on a crowded machine,** with 3 threads, and 4 lenders on 2 cores. Like runs differ by a third. Every run that ended was right.

## The roofline

By estimate, for an append of 4 bytes: it crosses as 8 bytes, with its offset, and costs the job about 10 ns to log and sort. Each of two lenders then makes one random store. Vectors that double
are copied 1 to 1.4 times in all, which adds about 6 ns. The same append costs a thread 30 ns locally if the vectors' headers fit the processor's cache, and 60 to 100 ns if not. So the floor is about 1.5x.

**It takes 3x to 5x.** In `invert`, 95 million appends at 1 GiB cost the runtime 4 to 5 thread-seconds, or 45 ns each, and the threads wait 7 more, probably for the lenders' two cores.
Where the headers are far, their gather moved over three times the log's bytes, and is the larger cost.

## The options

| Option | Verdict |
|---|---|
| More and smaller blocks in the write-combining buffer | It had never run out of blocks. With millions of vectors nothing is left to combine anyway |
| Sectors that remember where to fetch their bytes from | It would serve the general tier too, but each store would keep its cost in the shared cache, which is most of that tier's. Not built |
| Lenders copy blocks themselves | The two blocks are mostly on different lenders. Not built |
| **Log the stores, the copies and the frees, and make a batch's copies in one round** | Kept: [`write/growth`](../crates/sections/src/write/growth/mod.rs) |

A batch's stores and its copies' sectors are sent as separate requests, in no order. Waiting between them would cost a second round trip. Instead a store that overlaps a copy is given the final bytes.

## Three things hid the growth from the pass

| Obstacle | Remedy | Rejected |
|---|---|---|
| Rust grows a `Vec` in `grow_one`, which is never inlined, and so never imported from another module | The driver passes the bodies between modules, and they are inlined where each iteration pushes onto another vector | Trusting the function by its name. Its symbol does not say which allocator it uses, and another's `grow` would copy behind the log |
| libstdc++ moves `std::pair`s one at a time | That loop becomes one `memmove`, if its source was known before its target was allocated | |
| A call of `new` with no landing pad counted as opaque. That is every `push_back` in a plain `std::thread` | It gets a pad | |

## What it gains

Seconds of the phase that appends. The corpus ran at 600 MiB with 12% local, on one runtime, tuned by 1229e506 and by the new code. **We had not looked at those six programs.**

| Program | All-local | Before | After |
|---|---|---|---|
| `user_visits` | 0.7 | 6.2 | 2.1 |
| `grown_rank` | 1.7 | 10.2 | 4.9 |
| `list_join` | 1.8 | 15.1 | 7.6 |
| `top_items` | 0.1 | 4.3 | 1.8 |
| `spill_join` | 0.1 | 2.4 | 1.9 |
| `components` | 4.8 | stopped at 19.8 | 18.2 |
| A `Vec<Vec<u32>>` built by one thread, 768 MiB | 2.5 | stopped at 29 | 9.4, 12.1 |
| A `HashMap<u64, Vec<Row>>` for each thread, 768 MiB | 0.9 | 21.7, with its growth only partly inlined | 2.7 |
| `invert` of `title_similarity`, 1 GiB | 1.0 | 59x, in an earlier measurement | 4.9 to 8.1 |

## Wrong guesses

- `realloc` of a null pointer was still guarded as if it had filled its block, so each new list drained the log. A C program did not end.
- Rust's allocator is reached through shims that are not always imported, and one of those does nothing at all. Each counted as an opaque call until it was inlined too.
- The differential fuzzer found that a log with copies and no store left its nest without any check, which the pass refused.

## What is left

- Appends under a lock, or beside a read of the vector such as `list.back()`, stay in the shared cache. So do those to a `std::unordered_map` that gains keys: its test for a rehash is an opaque call.
- A batch waits for its copies' sources. The next batch could be logged meanwhile.
- With a few hundred vectors (`spill_join`) the log sends each append by itself, where runs could be joined.
- A copy of over 1 MiB goes by page faults, as before.

## Attempts to break it

By a tester who wrote none of it, in 48 MiB, under load averages of 90 to 470. **No answer was wrong.**

**What broke:** [the log hoarded freed blocks](bugs/growth-log-hoards-freed-blocks.md), until a small job was refused memory.

| What held | Governor |
|---|---|
| Vectors of 13 types: ones that point to themselves, or count or swap as they are copied; packed, padded, wide and over-aligned ones; `std::string` and `std::unique_ptr` | Off; on for the packed one |
| Reads, erasures, assignments and `shrink_to_fit` between appends; `longjmp` and `fork` in the loop; threads that pass lists on under locks, while another forks and calls `mprotect`. Only two of these loops used a log | Off, and restless |
| An exception in the loop; a full cluster, with `std::bad_alloc`, and with a new-handler that reads every vector and jumps out; all under a timer's signals | Off, and restless |
| A lender killed, or paused for 6 s, during the appends. With all four killed, the job ended with status 69 | Off; restless too for the kill |
| Rust with an allocator that adds a header, one that counts, fat and thin LTO, and a panic in the loop | On, or off |
| Two hops whose lists change under the loop, sorts whose keys change, and updates of wide nodes, all trained without such aliasing | Off, and restless |
| The differential fuzzer on new seeds: 26 programs of other shapes from 70000, and 16 of loops from 81000 | Any |

**What was slow:** eleven runs were stopped after 170 s, with right output so far. All had the governor off or restless. In two, the log and the gather of the headers drained each other at nearly every append,
probably because their blocks shared an arena. With the governor on, the same loops ended.

**Not tried:** Rust to its end under a restless governor, cut links, libc++, and growth in a tuned library. The sections' model has no heap, so it never puts a free off. The fuzzer still generates neither
libstdc++'s nor Rust's vectors.

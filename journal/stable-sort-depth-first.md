# `std::stable_sort` makes its own merges, depth first

**Problem.** libstdc++ sorts each half of an array level by level, and each level sweeps all of it. `watch_sessions` spent 259 processor seconds in its sort, against 11 locally.
That one phase was a fifth of all that twenty programs lost. [The stand-in that had avoided it was deleted](no-stand-ins-for-sorts.md), as programs could tell it from the library's.

**Roofline.** With the library's own merges, each level whose runs do not fit must write the array once, and the last merge half as much again. At 8% local that is about seven sweeps, of the library's 24.
An external sort needs 2.5, but makes other merges.

## The study

A header that reordered the template, on 2 GiB of 64-byte rows and crowded cores, read 20 GB for 69, took 32 processor seconds for 101, and 1.8 times its local time for 7.5.
Its results and its set of comparisons were the library's, with NaNs too. A header cannot be the product: the untuned build must stay the stock compiler's.

## The options

| Option | Verdict |
|---|---|
| Make the buffer seem short, so that the library recurses, as 1a2f8d8f did | Other merges, so NaNs end elsewhere. Not built again |
| Sort blocks by the library's function, and join them by its `__merge_adaptive` | The same comparisons, but at other addresses, and 1.5 sweeps a level. Not built |
| Call the library's function on each block | The last, short block would skip moves that the library makes, which a move constructor can count. Not built |
| **Cut the compiled template at its loop over the levels, and give both pieces parts of the range** | Chosen. [The schedule](../crates/pass/src/stable_sort/schedule.rs) is two short loops |
| Let the plan serve the pieces | Not built. A profile at a tenth of the size would plan streams for merges that are now mostly a few kilobytes long. They stay plain, on page faults |

Of nine sorts that we compiled at `-O2` and `-O3`, clang kept `__merge_sort_with_buffer` as a function in about two thirds, and inlined it into its caller in the rest. So there are two shapes.

**A trap, found by reading the IR.** LLVM knows in the loop's body that a run is shorter than the range, and may use that. So no part may be a single run, and the last group of each level takes the remainder too.

## Who could see the order

| Onlooker | Why it cannot |
|---|---|
| A comparator or a move that counts, prints, allocates or throws | [Confinement](../crates/pass/src/analysis/confinement.rs) allows no store but to the elements and to variables, and no call but those that only read |
| A comparator that reads the array, through a captured reference or a link in an element | It follows no such pointer. "Free of effects" would have let this through: `by_the_middle_row` in the test |
| One that reads a global array | The array must be far |
| One that writes to a `mutable` member | Each element meets the same others in the same order. The test keeps a hash of them |
| A handler of faults | The runtime then gives the library's order |
| A handler of another signal | It finds a sort that is under way, as it would at some other moment in the stock build |

## What it gains

One thread, 128 MiB of 24-byte rows in a budget of 64, written 8 and 9 times over in all, for the two shapes. The library's order has 21 levels.

`watch_sessions` on a quiet machine of 32 cores, at 3 GiB with 8% local, 4 threads and 4 lenders, beside three other jobs: **6.7, 6.5 and 6.5 times** its local time. Before, all three runs were stopped at 14x.
Its sort takes 26 s against 3.3, and the job reads 57 GB and writes 32. That is twice the roofline's sweeps, and far from the study's 1.8x, whose machine was crowded. We have not seen how much belongs to the three last merges, which are planned as before.

## What failed: rows that own memory

b899ec80 also let a move copy a `std::string`'s text, and call `delete`. Rows with a string and a vector were then written 14 times, for 41. **It gave a wrong answer, and was reverted within minutes.**
We had argued that a move's target is always empty, so that nothing is really freed. A test from outside had a row that drops its cache when it is moved, and an `operator delete` of its own, which saw the frees in another order.
A call that may be replaced, even by a shared library, is an effect. To try again, the runtime must say that `delete` is the usual one; and the order of frees would still show in the addresses of later blocks.

## What is left

- Rows that own memory, and comparators that capture a reference or read a string's text, keep the library's order. Such look-ups are random, so they would need a plan as well.
- Each merge's destination is fetched before it is overwritten, and its dead source is written back. Telling the pager would halve the bytes.
- Levels come in pairs, so on average half a level more sweeps than must.
- A comparator with a loop of its own keeps the library's order, as it [might read beyond its element](bugs/tuned-stable-sort-differs-with-full-text-fields.md).

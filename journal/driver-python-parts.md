# The wheel's kernel, whole or a part at a time

## The problem

[A study](study-everyday-operations.md) found two things wrong with tuned packages. Where a table fits, they were slower than stock: a tuned loop does its own socket work, while the pager's handlers fetch a stock
loop's sweeps on other cores. And where it does not, the default `argsort` and `unique` thrashed, and with them `sort_values`, `pivot_table` and every renumbering.
[The rule of exactness](driver-python-exactness.md) had removed the earlier cures.

## The design

A recipe asks the runtime how much local memory the heap has, and takes three quarters of that for [the room](../crates/driver/recipes/room.h).
For a hash table it also needs the number of distinct keys. A sample of 256 blocks bounds that from above, and only if the bound is too high does a sweep count them.

| Operation | If its table fits | Otherwise | Why the bits are the wheel's |
|---|---|---|---|
| The default `argsort` of numbers | The library's code, rebuilt and never tuned | Large ranges carry their keys, by the library's own partition of keys with values | The two partitions take the same steps, so ties end alike |
| The same of dates and durations | Over 65,536 keys, as on the right | numpy's quicksort of items, on pairs | Likewise |
| `unique` of integers | The wheel | The hash set declines, and numpy sorts | Distinct integers in order are unique. It declines only where its caller will sort |
| `bincount` | One plain loop | A sweep of the numbers for each stretch of bins | Each bin gets its weights in order |
| pandas' `duplicated`, `unique`, `factorize`, and its numbering of groups | The wheel | The wheel's kernel on up to 64 parts, by a hash of the key | Equal keys share a part, in their order |
| Groups' sum, product, mean and variance | The wheel | The tuned loops, as before | As before |

pandas' tables have state, which parts cannot leave behind. So only three of pandas' own callers are served so, which make a table, call it once and drop it. They are known by their frames.

## What each gained

Single runs at 2 GiB in 262 MiB, on reserved cores of a crowded machine. All-local times there varied by a third. Every far answer had the all-local digest. **None was timed on a quiet machine.**
These libraries had been built by the recipes and not yet rewritten by the pass, which touches none of these paths.

| Seconds | All-local, stock | Tuned before | Now |
|---|---|---|---|
| `argsort` | 23.1 | Thrashed | 12.8 |
| `unique` | 49.6 | Thrashed | 4.4 |
| `bincount`, in two sweeps | 2.0, 2.4 | Over 18; stock took 5.0 | 4.6 |
| `drop_duplicates` | 13.3 | 19.6 | 7.4 |
| Group-by, many groups | 9.5, 12.9 | 15.9; stock took 11.7 | 13.4 |
| Group-by, few | 1.9 | 3.1; stock took 2.2 to 2.5 | 2.9 |

The first, second and fourth beat all-local, as their work now fits the processor's caches too. **The last two are still over a tenth slower than stock,** and read 4.5 and 3.7 GB where that reads 3.5.
The many groups were probably split although their table would just have fitted. For the few, the sample is the suspect.

After a whole `farside tune --packages`, `argsort` took 12.2 s and `drop_duplicates` 7.8. `sort_values`, which had thrashed, took 6.1 s. A script that renumbers pairs by `unique` with its inverse,
and then finds components in scipy, took 12.1 s, where it had been over 8x. **`pivot_table` still thrashes,** and was stopped after 50 s and 264,000 faults.

## Options

| Option | Verdict |
|---|---|
| For `argsort`: gather each range's keys afresh at each level, and run the wheel's partition on those | Exact too, but about ten sweeps a level against four. Not built |
| For `argsort`: the stable sort in its place | Ties would differ |
| For `unique`: the hash set by parts | With `sorted=False` a script sees the set's order |
| For `bincount`: gathers, as before | 125 ns a row, where a sweep takes 3 to 6. A table would have to be 25 times the room for gathers to win, which is more than a heap at 8% local |
| A switch that has a thread's tuned loops run their originals | A table that grows within one call could not leave them |
| Only the wheel's `hashtable`, with nothing rebuilt | Merges and indexes keep their tables between calls, and would thrash again |

## Exactness

With every threshold at zero, outside a job, on a processor with AVX2:

- Both trainings gave the stock digests. They now have ties under the default sort, and keys by parts; tuning compares them with every threshold at zero.
- So did 700 random arrays, of ten types and six shapes, strided and with NaNs, through every operation above.
- 14,170 of numpy's own tests of sorts, sets and counts passed, and 12,355 of pandas' tests of algorithms, tables, reshaping and groups. One failed for want of a data file that the wheel lacks.

**The sort for AVX-512 is built from the same edit, and has not been run.** Tuning checks it on a machine that has it. Nor has `tests/numpy/check --tuned` been run again, which also pages and kills a lender.

## What is left

- `value_counts`, `isin`, merges, `ufunc.at` and scipy still always run tuned code. `value_counts` sizes its table by the rows, so it should go by parts next.
- An `argsort` of floats with NaNs, or on a processor without AVX2, still thrashes. The first needs only `std::sort` on pairs.
- One version of each package is listed, and tuning takes as long as it did: 22 processor minutes for all three before, and now 20 with the builds in the cache. So rewriting is most of it, not building.

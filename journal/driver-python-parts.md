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

The sort for AVX-512 is built from the same edit, and was run only later. `tests/numpy/check --tuned` was not run again, which also pages and kills a lender.

## Counts and groups by parts

**The problem.** `pivot_table` and `value_counts` still thrashed. A profile of page faults put 79% of the former's in the rebuilt `group_sum`, which ran on faults although it had been tuned. We did not find out why.
`value_counts` sizes its table by the rows, so even 50,000 keys lie on as many pages.

| Operation | If it fits | Otherwise | Why the bits are the wheel's |
|---|---|---|---|
| Groups' sum, product, mean, variance, extremes, first and last | The wheel | [The wheel's kernel](../crates/driver/recipes/pandas_groups.pxi) on one range of groups at a time; or on all, if the labels are as good as sorted | A group's rows keep their order, and all arithmetic is the wheel's |
| `value_counts` | The wheel | The keys are numbered as for `factorize`, and `bincount` counts the numbers | Both list keys by their first rows |
| `isin` | The wheel | The tuned loop, as before | |

Those eight reductions are no longer rebuilt at all, so their exceptions for NaNs and complex numbers are gone. Not built: one sweep of all rows for each range, as `bincount` does. The kernel keeps no state between calls, so each sweep would write a whole array of labels.

Seconds at 2 GiB, with 8% local and 100 MiB, on eight cores of their own that the lenders shared. The runs before and after were an hour apart, not alternate. Every answer that came was right.

| | All-local | Tuned before; thousands of faults | Now |
|---|---|---|---|
| `pivot_table`, millions of cells | 7.0 | Stopped after 40; 456 | 13.8, 12.0, 14.3; 11 |
| `value_counts`, millions of keys | 6.5 | Stopped after 39; 322 | 10.7, 10.7, 9.6; 5.5 |
| **Not tuned to:** mean and maximum of floats, in as many groups as half the rows | 9.2 | Not run | 17.0; 9.1 |
| Group-by, many groups; stock takes 12.6 | 8.1 | 14.1; 5.9 | 14.2; 8.0 |
| Group-by, few; stock takes 2.2 to 2.6 | 1.4 | 2.2; 2.7 | 2.6; 2.9 |

These builds reckoned with five accumulators for a group, and so split the many groups, whose four do just fit: 6.7 GB read for 4.3, in the same time. The recipe now reckons with four, as before. That was not built again.

The study's other rows, tuned, in one run each: `to_parquet` 1.1x, `drop_duplicates` 1.3x, `sort_values` 1.4x, a merge on text 1.7x, `take` and `sort` 1.8x, a merge on integers 2.1x, `bincount` 3.0x, and `read_parquet` 4.1x, which takes 0.4 s all-local.
**Two are over a tenth slower than stock.** The merge took 4.8 and 6.4 s against 3.5 and 5.1. `bincount` took 6.7 s against 3.7 and 4.6: its bins exceed the room, so it sweeps twice, while the stock loop gets by with one.

**Exactness,** with every threshold at zero, on a processor with AVX-512. The failures are for want of a data file, of `dateutil`'s time zones or of Meson. Those of pandas 3.0.6 were run again with the stock wheel, and failed alike.

| | Outside a job: passed, failed | In 192 MiB, with a lender killed |
|---|---|---|
| pandas 3.1.2: groups, algorithms, tables, reshaping, resampling | 33,772; 1 | 3,247; none |
| pandas 3.0.6: those, and indexing | 35,972; 319 | 3,372; none |
| numpy 2.3.5: `_core`, `lib`, `ma`, `linalg` | 45,474; 9 | With scipy's: 4,233; none |
| scipy 1.16.3: `sparse` | 13,538; none | |

The first column's libraries had been built by the recipes, and the second's rewritten by the pass too. The two jobs of pandas were ended in the collection of garbage after their last test, which thrashes. `tests/numpy/check --tuned` was not run whole.
Thirteen of the study's operations gave the stock answers on far memory with the three older versions.

numpy 2.3.5 took two edits: its hash set for `unique` has another calling convention, and its sorts have other names. Of numpy 2.2.6 the library for `argsort` differs in 255 lines, so its edit must be made anew; neither it nor pandas 2.3 was tried.

**The `argsort` for AVX-512 has now run.** On 400 arrays of seven types and five shapes, with ties, infinities and NaNs, both versions gave the wheel's indices. A profile showed the partitions on 512-bit registers.

## Merges, selections and `bincount`

**The problem.** Three operations whose tables fit were still over a tenth slower tuned than stock, and a merge whose table does not fit took 3 to 9 times as long as all-local, or more.

| Operation | The cause | Now |
|---|---|---|
| A merge on numbers | It always ran the tuned loops | Its `Factorizer` has [a stand-in](../crates/driver/recipes/pandas_merges.pxi): the wheel's own while that fits. Otherwise the keys so far and the new ones are numbered together, by parts. The former come first, and so keep their numbers |
| pandas' `take`, by which merges and filters copy rows | Likewise | The wheel's, if the column fits, or if 32 sampled rows ascend and at least one row is taken for each 128 bytes |
| `bincount` | It swept twice for bins that take 90% of the heap's memory | One sweep up to 11/12 of that. The stock loop took 3,000 faults at 90%, and thrashed at 99%, with 23,000 and no end after 40 s |
| Group-by with few groups | Presumably the sample: each of 256 blocks costs a fault, and splits a line | 32 blocks, eight times as long |

A merge's table has state, which is why it had been left. But all that the next call needs of it is the distinct keys in their order, and those can be put before the new ones.
A lookup could skip the renumbering, by dealing both sides with one seed. That would save about three of its seven sweeps, by a second mechanism, and was not built.

Seconds at 2 GiB, with 8% local and 100 MiB, stock and tuned in turn. Three operations ran side by side, each on five cores that its lenders shared, on a busy machine. Every answer was right.

| | All-local | Stock | Tuned | Tuned before, from the last section |
|---|---|---|---|---|
| Merge with a tenth as many customers | 3.6 | 5.2, 4.5, 4.7; later 10.1, 6.3 | 5.6, 4.7, 4.2; later 6.1, 5.1 | 4.8 and 6.4, for the stock 3.5 and 5.1 |
| `bincount` | 2.8 | 7.1, 5.1, 4.6 | 5.2, 5.2, 3.8 | 6.7, for 3.7 and 4.6 |
| Group-by, few | 1.6 | 3.5, 3.3, 3.0 | 3.3, 3.1, 2.8 | 2.6, for 2.2 to 2.6 |
| Group-by, many | 13.3 | 14.2, 14.7 | **19.6**, 15.0 | 14.2, for 12.6 |
| **Not tuned to:** half of the rows, by a mask | 0.8 | 2.3, 4.2 | 2.0, **4.9** | |
| **Not tuned to:** a merge of as many customers as orders | 6.4 | Not run | 12.1, 14.5 | Stopped after 30, with pandas 3.0.6, whose all-local run takes 9.2 |
| **Not tuned to:** a merge with repeated keys on both sides | 6.7 | Not run | 15.5, 19.0 | Likewise; 8.6 |

Two whole scripts, at 2 GiB in 264 MiB: `pandas_many_to_many` took 4.0, 4.5 and 4.5 s stock, and 4.5, 4.5 and 4.4 tuned, against 2.3 all-local. `pandas_orders` took 26.9, 23.4 and 19.4 against 24.6, 22.7 and 23.2, for equal processor seconds.
Tuned, they had taken up to 1.4 and 1.5 times as long as stock.

The two bold runs came in a burst of other load. The many groups still read 4.2 GB for the stock 3.9, presumably for the sweep that counts their keys.

**Exactness.** pandas' tests of merges, joins, takes, tables and algorithms ended alike stock, tuned, and tuned with every threshold at zero: 3,427 of 3.1.2, and 3,156 of 3.0.6, of which four fail with the wheel too.
The training now merges by parts in four ways, for each of eight types.

`tests/numpy/check --tuned` has now run all of its parts for numpy 2.3.5, pandas 3.0.6 and scipy 1.16.3, with the recipes as they were before this section. No outcome differed from the wheels'. Two parts thrash in 192 MiB, in Python's collector:

- numpy's `_core` took 15 s and more for each test that collects, and we ended it after 1,901. In 640 MiB its 36,149 passed, with 29 GB fetched.
- pandas' groups had all their outcomes after half an hour, and then stood in pytest's last collections, where we ended them. We compared those 22,764 passes by hand.

With this section's recipes, all 13 parts passed for numpy 2.4.6, pandas 3.1.2 and scipy 1.17.1; `_core`, `linalg`, `ma`, the groups and scipy's were given 640 MiB.
The older versions were tuned again, and passed the seven parts that we repeated: numpy's `lib`, `test_unchanged`, and pandas' reshaping, takes, tables, algorithms and indexing.
So with its default budget the check cannot finish `_core` in useful time. Give it `--local-mib 640`.

## What a tuning costs

Processor minutes for numpy and pandas, from a profile: building 6.1, unpacking 1.1, counting 0.4, preparing 2.8, instrumenting 1.2, profiling 0.9, rewriting 6.2, and comparing 0.5. In all it took 21.5, both before and after the changes above.
No stage is most of it, so the mark of 5 would need the recipes' own plans to be shipped, and only the functions that those name to be compiled.

A folder now has a stamp: a hash of the command, the size and age of the files that it names, the tuner, and the libraries before and after. If that stands, tuning ends after the first run of the script.
A module that the script imports is not in the hash. That can leave a stale plan, which costs only time.

## What is left

- `ufunc.at`, numpy's indexing, scipy, `map`, joins on an index and merges on nullable keys still always run tuned code, even where their tables fit.
- Groups' `count` is in a module that is not rebuilt. `median`, `skew`, `kurt` and `ohlc` could go by ranges as they are; `cumsum` and `rank` would need their rows dealt back.
- An `argsort` of floats with NaNs, or on a processor without AVX2, still thrashes. The first needs only `std::sort` on pairs. So does any whose copy of the keys the lenders have no room for.

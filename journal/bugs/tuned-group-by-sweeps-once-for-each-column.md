# A tuned group-by sweeps a wide table once for each of its columns

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** A group-by whose keys fit runs tuned "as stock", and with millions of keys at 1.5-2x (docs/start/python.md).

**How it shows.** Every time. The means of 64 columns, for 72,000 users, in 260 MiB: the wheel fetches 0.4 GiB, and tuned pandas 10 GiB. With 128 columns it was 4.7 s and 0.8 GB,
against 85 s and 68 GB. The answers are right. The same table stored by columns is fast.

**Who meets it.** Whoever groups a frame that is stored by rows, once four times the answer exceeds the room. `pivot_table`, `unstack`, `@`, `.T` and `DataFrame(array, copy=False)` all give such frames. Embeddings have hundreds of columns.

**Cause** (confirmed by the bytes, which are columns times table). `deal_table`, in `crates/driver/recipes/pandas_groups.pxi`, dealt `table[:, column]` for each column in turn. Each is a strided sweep of the whole table.
It also splits although the wheel's three accumulators would fit.

**Fix.** A table that is stored by rows is dealt by whole rows, in one sweep, and so is its mask. And the accumulators are now counted as the kernels have them: a count and up to two numbers for each cell.
"Four times the answer" was a third too much for many columns of doubles, and under half enough for bytes.

| Users, 64 columns, in 260 MiB | Fetched by the wheel | Tuned, before | Tuned, now |
|---|---|---|---|
| 72,000, stored by rows | 435 MiB | 10 GiB | 449 MiB: it is left to the wheel |
| 150,000, stored by rows | 1.5 GiB in 198,000 faults, when it was stopped after 60 s | Not run | 683 MiB, in 4 s |
| 150,000, stored by columns | Not run | Not run | 738 MiB, in 4 s |

**Test.** `tests/bugs/tuned-group-by-sweeps-once-for-each-column`, which now also has groups that do not fit. `recipes_split_only_the_tables_that_outgrow_a_jobs_room` deals a table with negative strides.
Every tuning of pandas compares means and maxima of tables that are stored by rows with the wheel's.

**Cost.** None. Packages must be tuned again to gain.

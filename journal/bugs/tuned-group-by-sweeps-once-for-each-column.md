# A tuned group-by sweeps a wide table once for each of its columns

**Status:** open. Its reproducer is `tests/bugs/tuned-group-by-sweeps-once-for-each-column`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** A group-by whose keys fit runs tuned "as stock", and with millions of keys at 1.5-2x (docs/start/python.md).

**How it shows.** Every time. The means of 64 columns, for 72,000 users, in 260 MiB: the wheel fetches 0.4 GiB, and tuned pandas 10 GiB. With 128 columns it was 4.7 s and 0.8 GB,
against 85 s and 68 GB. The answers are right. The same table stored by columns is fast.

**Who meets it.** Whoever groups a frame that is stored by rows, once four times the answer exceeds the room. `pivot_table`, `unstack`, `@`, `.T` and `DataFrame(array, copy=False)` all give such frames. Embeddings have hundreds of columns.

**Cause** (confirmed by the bytes, which are columns times table). `deal_table`, at `crates/driver/recipes/pandas_groups.pxi:14`, deals `table[:, column]` for each column in turn. Each is a strided sweep of the whole table.
It also splits although the wheel's three accumulators would fit.

**A fix of the kind.** Deal whole rows, or blocks of rows for all columns, in one sweep.

**At 902e5cdf.** Not tried; this code is new.

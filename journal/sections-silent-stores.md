# Updates that change nothing

**Problem.** `rollup`'s update took 1.0 s against 0.46 all-local, and its threads waited for lenders through most of that. A lender pays a
cache miss for each row that it reads, and both copies pay one for each row that is written. But three balances in four are zero, and
stay zero. Conditional updates, clamps and flags that are already set are all of this kind.

| Option | Verdict |
|---|---|
| Compiled code marks a row only if its store changed the cell | Not built. Each kind of store would need its own comparison, and the loop gets longer. |
| Keep the column as it was fetched; at the drain clear the marks of equal cells, then list the rest | Built first. Two passes, 4.3 ns a row: on the older EPYC it gave back half of the gain. |
| The same in one pass, without the marks | Kept. The changes go as a scatter if that is shorter than the column, and otherwise as before. |
| Lenders keep records by field | Not built. It would make every scan cheap for them, but every whole-row access a transposition. |

With the first version the update took 0.62-0.65 s against 1.04-1.11 on an EPYC with four lenders, and 0.80-0.83 against 1.02-1.03 on one with twelve.
It writes 1.1 GB instead of 3.2.

**What would have been wrong.** Dropping a store relies on the fetched value being current, as a load does. A nest that calls `malloc` can be
handed a block that another thread wrote and freed after our look-ahead read it. Loads need no guard against that, for the block's bytes are
undefined; but a store that happened to equal the stale bytes would be lost. So the pass allows this only in nests that never call the allocator.

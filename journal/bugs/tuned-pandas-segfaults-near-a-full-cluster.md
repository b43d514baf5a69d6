# Near a full cluster, tuned pandas crashed or was refused where the wheel answered

**Status:** mended.

- **Found by:** tests from outside, at b145d9d3: the crash of `duplicated`, and a `MemoryError` of a group's sum. A sweep of our own found the rest.
- **How it showed:** with 88 to 104 MiB left, `duplicated` of 3 million keys died of SIGSEGV. So did `unique`, `factorize`, merges, group-bys and an index's look-ups, even where everything fitted the budget.
- **Causes:** pandas checks none of its tables' allocations, so each byte more that we need is a window for a crash.

  | We needed more, as | Now |
  |---|---|
  | A rebuilt table grew into new arrays | Without room for those it grows in place. Without room for that it raises `MemoryError`, and gives back its memory |
  | The wheel's table was made beside our own empty one, of up to 32 MiB | Ours is shrunk first, and a merge's is never made |
  | The wheel's kernel ran on a part, beside all the others | Its worst need is allocated and freed first. If that fails, the parts are dropped for the rebuilt table |
  | A merge numbered a copy of both sides' keys | It goes on with a rebuilt `Factorizer` |
  | The rows of groups were dealt, and left the kernel no room | That room is held while they are dealt |

- **Weighed:** to fall back on the wheel's whole table, which would crash as the wheel does, and thrash. To raise from a table is safe, as pandas publishes an index's table only once it is filled.
- **numpy and scipy** were read too. Each of their recipes' allocations was already checked, and falls back on the wheel's way.
- **Test:** `tests/numpy/check --tuned FOLDER short_of_memory`, which runs 13 operations with 25 amounts of memory. An earlier form, with ten, showed over 30 crashes without the fix. It needs the real packages, so it is part of the soak.
- **Cost:** one allocation that is never touched for each part, and a test after each growth.
- **What is left:** another job can take the room between our trial and the wheel's kernel, which then crashes as the wheel would. A table whose keys and values are one block can need up to 16 MiB more than the wheel's while it grows, and then raises `MemoryError`.
  So can a merge that has given up its parts: one of three first answered with 128 MiB left, and the wheel with 104. We have not found why. The test allows 24 MiB for both.

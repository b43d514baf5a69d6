# A forked child's sync failed while a slow repair was moving

**Found by** a test from outside: one of three lenders was killed, and the other two had links of 8 Mbit/s.

**How it showed.** The first process's sync waited and succeeded. A forked child's failed with `EIO` after `--unreachable-timeout`.

**Cause.** The guardian saw progress only when a whole slab had been repaired, and only one that the child needed.

**Fix.** Lenders count the bytes that arrive for each new copy, and show them in their stock. The guardian sums the most that it has seen for each copy of the heap, so a repair that keeps failing counts once.
Its reads had the same fault: the time of a try counted although part of the line had come. Both now use [one rule](../store-waits-count-bytes.md).

**Test.** `a_forked_childs_sync_outlasts_its_timeout_while_a_slow_repair_moves`. The reads have none.

**Cost.** The protocol is now 18.

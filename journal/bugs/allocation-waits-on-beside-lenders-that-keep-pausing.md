# An allocation waited on and on beside slow lenders that kept pausing

**Status:** mended.

- **Found by:** a test from outside of [the waits that count bytes](../store-waits-count-bytes.md), which brought it.
- **How it showed:** four full lenders were joined by two at 300 KiB/s, which paused for 1.5 s in every 7.5 or 21.5 s. The job asked for 240 MiB. At b145d9d3 that was refused after about 245 s.
  At fc201391 it had no answer when four runs were ended, after 310 to 490 s. Without pauses it is granted after 271 s.
- **Cause:** an allocation's time begins anew whenever the lenders' count of arrived bytes grows. That count included copies which were then thrown away.
- **Fix:** a lender takes a half-made copy off its count when it drops it. The allocation goes by the highest count of all its rounds, so bytes that only come again prolong nothing.
  Each round has a mark of its own besides, or it would be cut short while it makes up for the last.
  And once the cluster has changed more than four times with no room gained, no bytes prolong the wait at all.
- **A wrong guess:** that the first part would do. Its story, `…keep_breaking_off`, passes even without it, and the reproducer still had no answer after eight minutes. A trace showed the highest count creeping up, by 24 KiB at a time.
  Some empty slabs did reach the pausing lenders, and were repaired elsewhere at the next pause, and both moves were whole copies. Each return of a lender also began the effort afresh, so its fruitless rounds never added up.
- **Tests:** `…keep_pausing` in the simulator's `slow_moves.rs`, and `bytes_of_a_copy_that_is_dropped…`. On real processes, `tests/bugs/allocation-waits-on-beside-lenders-that-keep-pausing` is now refused after 298 s.
- **Cost:** after a move has broken off, the next ones must bring more than it had within the allocation's timeout. It is refused otherwise, although they might have ended. So it is if five lenders come or go during one round of slow moves.

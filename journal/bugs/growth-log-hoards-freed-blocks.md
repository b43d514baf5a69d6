# A growth log kept freed blocks from the heap, until allocations were refused

**Status:** mended.

- **Found by:** a tester of [the growth log](../growth.md), by reading when it gives blocks back.
- **How it showed:** a loop freed thousands of small blocks, and then one of 1 MiB in each iteration. It never had 80 MiB, but `malloc` failed at the 305th large block, on four lenders of 256 MiB.
- **Cause:** each free gave the heap the two oldest blocks that the log had done with, whatever their size. So thousands of large blocks could queue behind small ones. A refusal, which
  empties the loop's buffers, left that queue as it was.
- **Fix:** each free gives back twice its own bytes. A block of over 1 MiB is freed at once, and emptying the buffers empties the queue.
- **Test:** `large_blocks_that_are_freed_do_not_pile_up_behind_small_ones` in `tests/e2e/tests/tuning/growth.rs`; seen to fail without the fix.
- **Cost:** eight more bytes for each block in the queue. It was not timed.
- **What remains:** a thread's two latest batches still hold up to 3 MiB of freed blocks, so an allocation can be refused that much early.

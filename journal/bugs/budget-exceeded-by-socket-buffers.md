# Replies and writes that waited in sockets took a job over its budget

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 16 threads in 128 MiB went up to 2.5 MiB over when their lenders paused, and 4 threads in 48 MiB did so on crowded cores. 16 threads that
  wrote in 512 MiB went 5 MiB over when they were cut off, with 31 MiB in sockets.
- **Cause:** each waiting thread may have a line in a socket, beyond the window of prefetches, and each lane three unsent ones. That was measured only afterwards. The rule: whatever of
  ours can outgrow the slack is bounded or counted before it grows.
- **Fix:** every read is counted as it is sent. What exceeds the sockets' share comes out of the cache's capacity at once, and for a second or two after.
  A receive buffer has a 24th of that share, unless that is a line or more, and a send buffer a 32nd. Write-backs and drains share a window of a quarter of it ([since moved and widened](../store-cost-of-bulk.md#one-window-where-the-bytes-enter-the-sockets)),
  beyond which each lane has one large write in flight. The sizes are for 16 busy threads; with many more, counting and measuring do the rest.
- **Test:** `replies_that_sixteen_threads_…` in `tests/e2e/tests/memory/footprint.rs`, and `unsent_writes.rs`; seen to fail without the fix, the second in one run of two.
  `replies_that_four_threads_…` now also allows only 3 MiB in sockets; without the fix it had 4.4 and 5.6. A unit test in `budget/footprint.rs` does the sum for replies in every budget.
- **Cost:** up to 2 MiB less cache for each thread that waits, and a few atomic additions a request; not measured. The small buffers alone made four scans in 48 MiB
  [10% slower](../cache-footprint.md#sockets). They will cost more on a network with a long round trip, above all where `net.core.rmem_max` or `wmem_max` makes them smaller still.
- **Attempts to break it:** A second engineer did the sum for replies, with buffers of a sixteenth of the share. It left under 1 MiB of the slack in 160 MiB, and exceeded the slack
  in budgets of around 1 GiB; hence the 24th, and a smaller window of prefetches. The same engineer reproduced and mended the writes, which nobody else has tried.
  A tester's notes: 16 writing threads in 128 and 256 MiB, with 80 pauses of one to four lenders, measured from outside. The peaks were 118 and 240 MiB.

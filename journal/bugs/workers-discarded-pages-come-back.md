# What a worker had discarded got its parent's bytes back

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** where `mbind` is forbidden, as in Docker, `np.zeros` under jemalloc was not zero in a forked worker, with status 0.
- **Cause:** before a worker adopts a line, the guardian stops serving it. If the adoption then failed, as it always does there for a line of the window, nobody served the line. A discarded page fell back to the window's file.
- **Fix:** after any failure the guardian serves the line again, with zeros for every missing page. The socket for saying so is made beforehand.
- **Test:** `pools.rs`, `what_a_worker_discards_is_zeros_although…`; seen to fail without the fix.
- **Cost:** none.
- **Later:** those lines are [now adopted](workers-adopt-nothing-without-mbind.md) without `mbind` too.

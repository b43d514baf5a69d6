# A forked worker whose parent has exited all but stops beside one paused lender

**Status:** mended. Its reproducer is `tests/bugs/orphaned-worker-stalls-beside-a-paused-lender`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** A job goes on through any one lender's pause or partition (promises.md). A child does not depend on its parent (limits/processes.md, rule 3).

**How it shows.** The parent exits. Its child updates the inherited 400 MiB once: 2 s. With one of four lenders paused it took 132 s, standing still for most of that. If the parent waits instead, it takes 2 s. Every time. With 40 healthy lenders under TLS, similar passes took 8 and 22 s instead of 2 and 1.

**Who meets it.** Background workers and daemons, and children of a step that has ended.

**Cause.** *By reading.* Each narrowing sets `is_untrimmed` (crates/supervisor/src/guardian/heap.rs:204), so parents.rs:131 starts another trim, up to one a tick, however many are under way. Each visits every lender ever known, twice, one trim at a time (copies.rs:164,244), and waits for the silent one. They fill all 16 readers, and the job's page reads queue behind them (readers.rs:52).

**Fix.** The heap's [owner](../orphaned-heaps-have-an-owner.md) frees slabs on its own thread, one trim at a time, and waits for no lender that it suspects. The pass takes 4 s.

**Test.** The reproducer, which `tests/bugs/check long` runs. It compares times, so it is no ordinary test.

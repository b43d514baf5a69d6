# On crowded cores an injected latency of 20 µs took 8 ms

**Status:** mended.

- **Found by:** tests that came near their limit of ten minutes.
- **How it showed:** with four busy threads to a core, a job on a playground made 1,100 page faults in 12 s, and 20,000 with `--latency 0us`. So `rehearse` on a busy machine reported far too large a slowdown.
- **Cause:** a lender yielded until a reply was due, and each yield gave a time slice away. Its other waits already stopped yielding on a crowded core. A preloaded `sched_yield` that timed itself put 10.8 of the 12 s there, and none in the job. A wrong guess: that the newer forks had slowed the pager. 0e2a4fd6 was as slow.
- **Fix:** that wait asks the same `Spinner`, and sleeps if the core is crowded. The same run then made 8,500 faults. All are single runs on a shared machine.
- **Test:** the lender's `crowded_core.rs` counts the yields: 398 in 400 requests without the fix.
- **Cost:** on a crowded core the latency is longer than asked, by a sleep's overshoot.

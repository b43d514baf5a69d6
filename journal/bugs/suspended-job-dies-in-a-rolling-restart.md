# A suspended job lost synced data in an orderly rolling restart

**Status:** mended.

- **How it showed:** a job was stopped, as Slurm suspends one, and its four lenders were restarted by SIGTERM, one at a time. Each exited with 0 at its
  `--stop-timeout`. The job woke and ended with status 69.
- **Cause:** only the job could repair or move its slabs. And a lender that dropped copies at its deadline said so only in its log.
- **Fix:** the lenders' [caretakers](../lender-caretakers.md) repair and move the copies of a silent job, and the job catches up when it wakes.
  A lender that stops with copies exits with status 1.
- **Beside it:** a job that called off a repair freed the new copy even if that was complete. If the source had just died, that was the last copy,
  although `farside status` had shown two. A lender now keeps a complete copy that is recent enough, and tells the job.
- **What is left:** see [the limits of caretakers](../lender-caretakers.md#limits).
- **Test:** `tests/e2e/tests/durability/suspension.rs`, and `a_job_that_is_suspended_at_any_moment…` in the simulator. All six were seen to fail with the caretakers switched off.
- **Cost:** a thread for each lender, which looks at the books five times a second. A running job sends nothing more; a `Fence` and a `Free` are a few bytes longer.
- **Found by:** a study of failures.
- **Attempts to break it:** a second engineer ran about 110 clusters of 3 to 12 real lenders through some 900 kills, SIGTERMs and pauses, one at a time, with every word checked.
  There was no wrong answer, no loss and no leaked clone. One [promise was broken](suspended-job-keeps-promises-without-room.md), in full clusters.
  - The jobs wrote, gathered, allocated, freed, forked and called `exec`. They were stopped throughout, for 3 to 9 s at a time, or for 1.7 to 3 s, with wakes of 0 to 1 s.
  - To stand for a starved job, a tracer held only the thread that sends commands, while the others wrote on.
  - The clusters had shared hosts, TLS, new addresses, outages of etcd, and a second job that was awake. With etcd down throughout, three of five lenders were lost in turn.
  - The checker's `restarts-while-cut-off` keeps jobs running behind a partition, and lets their writes arrive late. It and `restarts-while-suspended` also ran on records in columns.
  - Suspended jobs were killed, cancelled and forfeited. Heaps of one block of 1.5 GiB, and of 1,000 blocks, outlived three restarts. The simulator passed 2,500 new seeds.
  - A lender that had slept through two rewrites cloned its stale copies while the good ones were away. The job took none, even when it woke before those returned.
  - Not tried on real processes: a job that reaches only some lenders during a restart, and more than one machine.

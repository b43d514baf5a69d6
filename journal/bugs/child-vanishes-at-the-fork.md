# A child vanished without a word if its parent died at the fork

**Status:** mended in part.

- **Found by:** a test from outside, at 1a2f8d8f. It also failed `nor_does_a_pipeline_go_on…` once, on busy cores.
- **How it showed:** a step was killed just after its `fork` had returned. Its child never ran, the pipeline printed "total 0", and the job's status was 0.
- **Cause:** `fork` returns in the parent before the child's handshake is over. When that failed, the child took it that the parent was ending the job, and only exited.
- **Fix:** the child ends the whole job, with status 78 and a message.
- **Test:** `no_pipeline_goes_on…` in `tests/e2e/tests/workers.rs`; seen to fail without the fix.
- **Cost:** so too if one thread forks after another's exit has parted from the children.
- **What is left:** without Farside that child would run. Like any forked child, it depends on its parent's life.

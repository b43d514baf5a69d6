# A child vanished without a word if its parent died at the fork

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f. It also failed `nor_does_a_pipeline_go_on…` once, on busy cores.
- **How it showed:** a step was killed just after its `fork` had returned. Its child never ran, the pipeline printed "total 0", and the job's status was 0.
- **Cause:** `fork` returns in the parent before the child's handshake is over. When that failed, the child took it that the parent was ending the job, and only exited.
- **Fix:** the child ends the whole job, with status 78 and a message.
- **Test:** `no_pipeline_goes_on…` in `tests/e2e/tests/processes/workers.rs`; seen to fail without the fix.
- **Cost:** so too if one thread forks after another's exit has parted from the children.
- **Second fix:** without Farside that child would run, and now it does: [a guardian process](../fork-guardian.md) is told everything before the system call. The fate `dies-in-the-fork` in `tests/e2e/tests/processes/orphans.rs` holds that.

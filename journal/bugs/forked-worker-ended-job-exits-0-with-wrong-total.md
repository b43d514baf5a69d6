# Farside ended forked workers, and the job went on to a wrong total

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `multiprocessing.Process` workers ended with status 78, and their parent printed 0 and succeeded.
- **Cause:** a child's pager ended only that child. The rule: when Farside ends any process of a job, the whole job ends.
- **Fix:** such workers now get their data ([the design](../runtime-fork.md)). Where a child still cannot be served, the job ends
  first, with status 78 and one message, and the gatekeeper then kills its forked children. A child that outlives the job is given
  the rest of its snapshot as local memory. If the machine has no room for that, it may still be killed after the job has ended
  with 0: see [the limits](../../docs/reference/limits/processes.md).
- **Test:** `a_child_that_cannot_be_served_ends_the_whole_job_with_one_message`, `children_of_several_generations` and
  `a_child_that_outlives_the_job_keeps_its_snapshot` in `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer tried orphans that go on forking, a parent that calls `exec`, killed children, and
  short descriptors. Found [the child of `daemon`](daemon-loses-its-child.md),
  [a child that hung](child-hangs-when-gatekeeper-lacks-descriptors.md), and that a child was killed if it outlived a job that had
  called `chroot`. All three are mended.

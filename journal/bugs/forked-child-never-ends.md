# A forked child that ended by the system call `exit` lived on

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** its parent's `wait` never returned.
- **Cause:** the child had a second thread, its pager. The rule: no thread of ours lives in a child.
- **Fix:** the job serves the child's faults from outside ([the design](../runtime-fork.md)).
- **Test:** `child_that_ends_only_its_thread` in `tests/programs/torture/snapshots.c`; seen to hang without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer ended the main thread of a child, and of the job, while another thread went on
  forking. Both ended.

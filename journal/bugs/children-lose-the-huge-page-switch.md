# Children lose the switch for huge pages

**Status:** mended for filters, and for `fork`, whose child sets it again (`a_forked_child_keeps_huge_pages_switched_off`). Mended for `exec` too, unless it meets the very first borrowing.

- **Found by:** a tester of the runtime's fixes.
- **How it showed:** where `mbind` is forbidden and pages are tested, half of the children of a job with `PR_SET_THP_DISABLE` had huge pages again. And a filter that trapped that call killed any job.
- **Cause:** [the test of pages](closed-direct-read-goes-unseen.md) borrows the switch, and the program's own call was made with its signals blocked.
- **Fix:** under such a filter the call is left alone. `fork` and `exec` cannot take the lock: they may fault, and the fault may need it.
- **Test:** `a_filter_may_trap…` in `tests/e2e/tests/supervision/run.rs`; its finder's script failed without the fix. `the_next_program_keeps_huge_pages_switched_off` in `steps.rs`, seen to fail without the fix below.
- **The fix for `exec`:** once the switch has been borrowed, an `exec` and a borrowing [wait for each other](../../crates/cache/src/sys/huge_pages.rs), for at most a second, as the `exec` may be waiting for a fault.
  The child of a `vfork` cannot say that it has succeeded, so it has the kernel clear the word, by `set_tid_address`.
- **Cost:** in such a job, an `exec` that faults can hold up eviction for that second. The old bug, wrong data, was worse than what is left.
- **Attempts to break it:** a tester's notes: A filter that traps the switch reaches the program's handler. The open bug was not tried.

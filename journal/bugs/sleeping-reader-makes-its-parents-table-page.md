# A sleeping reader made its parent page a table that fits

**Status:** mended. A regression of 5e466927.

- **Found by:** a test from outside.
- **How it showed:** in a budget of 320 MiB, a parent swept 135 to 165 MiB beside a child that had read 16 MiB and slept. It was 40 to 90 times as slow as before, for as long as the child lived.
- **Cause:** [to keep a window from growing too soon](reading-child-passes-the-budget.md), the agent counted all of the reader's anonymous memory against everybody. The parent's cache counts the same pages. So it evicted pages that it shared, which freed nothing, and had no room to fetch them again.
- **Fix:** that count [bounds only the windows' share](../../crates/supervisor/src/agent/tree/dividing.rs). The processes have the shares that they had before.
- **Test:** `a_sleeping_reader_leaves_its_parent_a_table_that_fits`; seen to fail without the fix.
- **Cost:** the agent divides the budget twice.

## What is left

A later test from outside ran a busy parent beside one busy reader, in a budget of 320 MiB. Their summed proportional sizes peaked at 340 to 359 MiB, without a warning. That was 312 before this fix, and 398 at 01e3fd62.
So the fix seems to give back a part of what shared windows had gained. The sum is not of one moment, and no cgroup has measured it.

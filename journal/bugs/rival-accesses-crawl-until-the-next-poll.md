# Two accesses that shared an array took round trips at every iteration, for minutes

**Status:** partly mended. Each bout is bounded, but bouts can recur: [a fill has since taken 51 s](../checker-second-failures.md).

- **Found by:** the checkers, under three random plans on crowded cores.
- **How it showed:** a fill took 133 s and an update 78 s, and a round of `machine-runs-short` with seed 41302006 had not ended after two minutes. Each job had moved hundreds of megabytes
  or more, for a few tens of thousands of stores. No answer was wrong.
- **Cause:** the plan took one array for two, so each access ended the other's claim. A stream was then fetched again. A log was drained, which sent a partly mapped line home, and the next store faulted it back.
  The governor hears of that only at the next poll, which is 16,384 iterations away if the loop has just been quick. The rule is [the same as before](starved-loop-crawls-until-its-next-poll.md): a wrong mode is left in bounded time.
- **Fix:** a section whose claim rivals have ended 256 times since the last report works in place until the next. The runtime cannot bring the poll forward, as the countdown is in compiled code's own frame.
- **Test:** `crates/sections/tests/rivals.rs`. Without the fix it sent all 16,384 stores one at a time, in 34 s. Replayed without faults, the update took 22 s before, and 3.7 and 1.4 s after.
- **Cost:** not timed; the core jobs' counts are as recorded. The count is touched only at a conflict and at a report.

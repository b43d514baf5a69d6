# Children took a full job over its budget

**Status:** mended.

- **Found by:** numpy's own tests, in the soak.
- **How it showed:** `_core` peaked at 216.6 MiB in 192. So did a script with a full budget: at up to 193.3 MiB when it ran `python -c 'import numpy'`, and at 222.8 when it forked two idle children.
- **Cause:** there were two. A child started, and took its first share, at once, and the others evicted only afterwards. And the peak in `--stats` counted twice what processes share: their code, and the pages of a small forked child that its parent still has. Most of the excess was the second, and was never in memory.
- **Fix:** the agent takes 24 MiB from the others' shares before it admits a child, and waits until they have shrunk. It waits again before that child's first share. A wait lasts a second at most, as the holder may be stopped, and one in vain is not repeated. The peak leaves out what is known to be shared; common code is known only after the agent's next look, so the peak can still be too high.
- **Test:** `trees.rs`: `a_step_starts_only_once_its_parent_has_made_room` and `the_peak_counts_once…`; both seen to fail at ee383114. Those scripts now peak at 178.7 and 184.6 MiB.
- **Cost:** a full job gives up 24 MiB for each child that is under a second old. On crowded cores, starting `true` beside a full parent took 90 to 99 ms, against 71 to 73 at ee383114.

**A wrong guess:** that the wait made `workers.c` fail. Its processes were being killed by a stray guardian on the same machine, and [its test's cluster was too small](../changed-tests.md#room-for-three-generations).

## A step gave up after a second

On crowded cores a parent can take longer than that to evict, so the test ran alone and took the best of three tries. With the lenders paused for 2 s, a step started beside a parent of 182.5 MiB, where 176 are allowed, in 3 runs of 3.

- **The wait now goes by the parent's clock.** It ends when the parent has measured itself 200 times with no eviction under way, which means that it cannot evict. A stopped parent, or one whose fixed memory exceeds its share, is not waited for. 30 s bound the rest, such as absent lenders. The same runs give 174.2 MiB.
- **The agent no longer sleeps meanwhile,** as it must go on retiring processes and serving syncs. Children wait in a list.
- **It also reads the parent's size from the kernel,** since a parent that is kept from the cores has not measured itself lately.
- **A wrong guess:** that every measure could count, as evictions would block the measuring thread. They do not, so that version also gave up after a second.
- **A first test passed without the fix:** a parent that has been paging has enough clean lines to drop. `a_step_waits_for_room_that_takes_seconds_to_make` has one whose lines are all dirty.
- **What is left:** a child waits only 5 s for its first share, and then takes the least budget.

**Attempts to break the wait for room.** A parent with 300 MiB in a budget of 128 ran six steps of 60 MiB, while one lender or all four were paused for 10 s. Every answer was right. With all four paused, the first step took 10.7 s.

# Rare seeds of the simulator failed

**Status:** mended.

- **Found by:** the simulator's first 84,000 seeds, at 1bbe475d, in shares of 2,000, and seed 87943 later. None of the 18 was a lost write or a wrong read.
- **A failure ended its share,** whose later stories then did not run. Now a sweep plays every seed of every story, and lists all failures at the end.
- **Method:** any change of behaviour makes a seed play another story, so one that stops failing proves nothing. Each was traced at 902e5cdf, and its cause got a scripted test.
- **Test:** those, and `rare_seeds_that_once_failed_pass_every_story`.

| Complaint | Seeds | Cause |
|---|---|---|
| A repair does not come | 33209 | [Each refused try outdated the lenders' clones](refused-repair-outdates-the-lenders-clones.md) |
| The room for repair is lacking, or does not return | 37110, 41342, 44230, 46052, 48988, 54638, 82087 | [Four causes](full-clusters-lose-their-room-for-repair.md) |
| A drain does not end | 42956, 60096, 77552, 87943 | [Several causes](full-clusters-drain-stands-still.md) |
| A healthy lender is found slow | 22695 | [It was convicted by waits that it had shared](healthy-lender-is-called-slow.md) |
| After a suspension, a lender keeps a copy that nobody owns | 14028, 38492, 52764, 62216, 70240 | The simulator lacked the job's deputy |

## The copies that nobody owned

The first guess was a race between a release and a clone. The traces showed none. In all five the job had no agent, lenders crashed at will, and the job ended up reaching no lender at all.
It had freed slabs, or given up a reservation, which no living lender had heard of. So the caretakers rightly kept those copies for a silent job.
In four seeds no lender lived at any address that the job knew. In 38492 one did, but the job had stopped calling there.

A real job asks [its deputy](job-without-agent-cannot-find-its-moved-heap.md) for the members every second in that state, and then tells them of all releases. So the product is unchanged, and the simulator [gained a deputy](../changed-tests.md#the-simulators-job-has-a-deputy).
It answers only after 450 s, and only where lenders crash at will: a prompt one would hide a failure to find a lender's successor.
`slabs_that_were_freed_while_all_lenders_moved…` scripts the case.

## Rates

At one failure in 84,000 seeds of a story, a sweep of a few thousand cannot tell before from after. So the first row makes the repair's bug likelier.

| Story | Seeds | Before | After |
|---|---|---|---|
| `partly cut off`, with pulls of 1.5 s a cell, not up to 0.6 s | 1,500 from 0 | 5 waited in vain for a repair | 0 |
| `partly cut off` | 2,000 from 1,000,000 | 0 | 0 |
| `slow lender`, and the six stories named `suspended` | 2,000 each, from 1,000,000 | not run | 0 |
| `refused repair`, which is new | 3,000 from 0 | not run | 0 |
| All 17 stories with data | 2,000 each, from 2,000,000 | not run | 1 in `slow lender`, [caused by its fix](healthy-lender-is-called-slow.md). With that mended, that story's 2,000 pass |

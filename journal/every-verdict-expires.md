# Every verdict of the governor expires

## The problem

[The escape](escape-from-a-crawl.md) judged a way by the end of its last stay, which is the part that made the nest leave. If that was one bad moment, the plan was on record as very dear for good.
At 300 GB, `join`'s probe spent 125 s off a good plan, and two of `rollup`'s loops never returned: 410 s for 150. Tests from outside then showed three ways into that state:
[a long sweep](bugs/long-sweep-never-leaves-page-faults.md), [multiplied records](bugs/learnt-costs-multiply-until-a-loop-cannot-escape.md) and [a lowered budget](bugs/lowered-budget-drives-a-loop-off-its-plan.md).
In a simulated nest, a disturbance of 0.15 s kept a loop without a plan in its general version for all the 39 s that followed.

## The design

- **A nest that has been away from its plan for 32 times the price tries it again.** The return does not double the price; leaving again does. The first verdict lasts 6.4 s.
  A loop without a plan returns to page faults likewise, and so does one that began on them because the profile said so.
- **The way that it leaves is then judged by its whole stay,** so a plan that still crawls is left after one price.
- **No single report moves a nest.** Half of the price must be owed without the worst report. A buffer's labour still counts in full, so two lumps suffice.
- **A sweep that relies on its plan keeps its frame on page faults,** and so its polls.
- **A change of the budget by a third** resets the price and the debts, drops reports until the cache fits, and has frames give back their buffers.
- **A record keeps a nest away for 32 times as long as the plan was measured,** and at most for a term. The plan's record is halved in each run that shuns it, so it is tried again within about seven nights.

[The simulated nests](../crates/governor/tests/disturbances.rs) meet four kinds of disturbance, of 0.01 to 7 s, at three moments. None is away for more than 130 times its length, and a plan that always crawls gets under 3.5% of the time.

## Options

| Option | Outcome |
|---|---|
| Count the term by the wall's clock, and check it at each entry | Not built. A nest that runs for 1 s in every 100 would try its plan at each entry, until the price exceeded all its time. By the nest's own time, both the tries and the loss are shares of that time |
| Fix the term's end when the nest leaves | Not built. A nest that needs two moves would pay 19% for its tries, by arithmetic |
| Delete the general version's early hope for its plan | Kept. It can only bring a return forward: after a mild crawl, from 6.4 s to 3.2 |
| Cap a buffer's labour like any other saving | Not built. The reports between two lumps would outweigh them, and `seller-trust` needs that escape |
| Run a sweep's original version in strips that poll | Not built. The planned version has such strips already, so no program need be tuned again |
| Drop reports during a repair | Not built. No wait counts for more than 2 ms, and what is left expires |
| Count every long report of an original version | Written, and withdrawn before it ran. A sweep of 100 µs that is called once a second would have been charged with the second. So only a stretch whose entry was timed counts |
| Give each record an age | Not built. Halving needs no new key in the file |

## Measured

On a machine with a load of 500, so only the counts say much. `bench/regress --core` found its three programs no worse than on record. At 1 GiB, 12% local and two threads, in two runs each:

| | b145d9d3 | After |
|---|---|---|
| `seller-trust` | 15.3, 15.3 s; 3.1 GB read | 23.1, 16.1 s; 3.0 and 2.9 GB |
| Its `generate` leaves its plan after | 15 and 7 million iterations | 8 million (the first run) |
| `basket-affinity` | 8.7, 8.8 s; 1.3 GB read | 15.2, 10.4 s; 1.3 and 1.2 GB |

The runs did not alternate, and the later ones shared their cores with tests. They should be timed again on a quiet machine.

## What it costs

A loop that was right to leave its plan now loses about 3% to tries, and a change of home for each. There are few, as each term is twice as long as the last. A loop that never leaves pays nothing.

## What is left

- A loop of under 3.2 s in all serves no whole term. If its record shuns the plan, it comes back only when the halved record has run out, after some 25 nights.
- A sweep that has only hints changes its way only on entry, and needs four long sweeps for a move.
- The runs at 300 GB have not been repeated.
- Jobs may have become slower after a lowered budget. `forward_star` took twice as long, and the scenario `budget-falls-far` fetched 14.2 GB for 7.3, in one run of each. Its third insert took 131 and 54 s beside 61 and 49 s. The machine was crowded, and that expiring verdicts are the cause is only a guess. [A second look](paging-what-got-slower.md#the-lowered-budget) cleared `forward_star`, but not the scenario.

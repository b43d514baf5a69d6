# Who gets local memory

## The problem

Fixed shares in three crates divided the budget. The shared cache could have an eighth and hot records nothing, while most of the budget held lines that a scan had left behind.
The choice of a victim lay in `cache`, so each trial of a policy took a build and a run of a minute, on which a busy machine put 30% of noise.

## The design

| Question | Answered by |
|---|---|
| Which objects are pinned, and how large a loop's buffers are | [`governor::budget`](../crates/governor/src/budget.rs), as before |
| Who else keeps data, and how much | [`governor::grants`](../crates/governor/src/grants.rs) |
| What leaves, what is kept free, and what may be on its way | [`governor::paging::victims`](../crates/governor/src/paging/victims.rs) |

**Grants go in proportion to the time at stake.** The obvious rule is to serve the greatest saving for each byte first. We rejected it on paper: paged memory's worth is known only as an average over
a whole budget of ghosts, so it would get all or nothing, and swap with its rival at each measure. In proportion, its stake rises as it is squeezed, and the shares settle. Neither rule was timed against the other.

**A want lapses in half a second,** so a phase that has ended keeps no grant. The holder gives the memory back itself, as only it knows what is dirty.

**The queues are replayed.** [`bench/paging-trace.c`](../bench/paging-trace.c) records the order of a program's touches, and [an example](../crates/governor/examples/replay_paging.rs) runs that through the shipped policy
in seconds. [Paging by the run](paging-by-the-run.md#second-steps) has what we learnt so.

Seven time limits became three, and second chances gave way to the heat that runs had already. None of that was meant to change a figure.

## What is left

The shares of loops' buffers and of pinned objects are still fixed, and go before all grants. A plan's density has no unit of time, so a pin's bid cannot be weighed against a stake yet.

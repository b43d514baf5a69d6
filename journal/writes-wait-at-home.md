# Writes that wait for a repair stay at home

**The problem.** A write to a slab that has lost a copy waits until that slab is copied. One such write blocked its whole batch and filled its lane's window, so [a scatter stood still](bugs/scattered-writes-wait-for-the-whole-repair.md) for the whole repair.

## Options

| | Verdict |
|---|---|
| Smaller slabs | Not built. A scatter waits for the same bytes |
| [Patches](store-patches.md), or new places for changed lines | Not built again. A write that completes without the lost lender dies with the two that took it |
| Keep the waiting writes in local memory | **Chosen.** We had dismissed it, as a scatter fills any buffer. But only the writes to lost slabs need wait, and those are a small part |

That takes two forms.

**A loop's drains are held.** The dispatcher names a write whose slab awaits a repair. When the loop needs that buffer again, it copies the bytes into borrowed memory. The request stays where it is, so its order, its ticket and its lines' counts of drains
are those of any other write. Hence readers, releases, syncs and forks wait for it with no new code. All such memory is a quarter of the budget at most.

**Dirty pages stay mapped.** The first plan was to hold their write-backs too, outside the window. But a page in flight cannot be mapped, and a random writer soon touches one again. So eviction passes over such lines, and a write-back that was in flight
is *withdrawn*: it takes the path of a write that has failed under a sync, and its pages come back dirty. Two things make that safe.

- The write may still land. So it is withdrawn only once the route says that a fence comes before the next write, of any lane. Without the rule, the 400 worlds of the short test still pass, most likely as the simulator's coordinator hears of a failed write at its very next step.
  So two scripted tests hold it: `a_write_that_may_still_land_is_withdrawn_only…` for the channel, and `a_route_promises_a_fence_only…` for the coordinator.
  The simulator's model was read again for this. In a story without withdrawals it is the old one. With them, a copy may have a withdrawn value only until a later write to that cell completes, and writes must still complete in order. So it is no looser than the contract.
- A sync may have counted on it. So a sync begins again if any write was withdrawn meanwhile. Its own writes never are.

## What else stood in the way

- The dispatcher looked at every parked request each millisecond. Held writes now queue behind their slab's first.
- A lone scatter is sent now by its loop and now by a helper thread, and a drain waits for those of other lanes. So it follows its held drains onto their lane.
- That helper waited for its drains with the log locked.
- To map a line whole, or to buffer it, its dirty pages were first written back. Faults and loops now use such a line in place.

## Measured

Sixteen lenders with TLS, each on an emulated link of 8 MiB/s. An array of 512 MiB, in a budget of 128. The fullest lender is killed, and its 66 MiB take 8 s to repair. One run each, on four busy cores.

| Longest stall of a thread | Before | Now |
|---|---|---|
| A tuned partition to 256 places, two threads; 0.5 s without a fault | 8.5 s | 2.4 s |
| A tuned scatter, one thread | 8.6 s | 1.6 s |
| Random stores by page faults, two threads | 6.8 s, by a coarser count of progress that adds up to 2.5 s | 1.1 s; 1.0 s if the lender is stopped |

The mark of 1 s is missed on these links. We take the rest for the queues that the pulls make there: one has 4 MiB in flight, which is half a second. That was not traced.

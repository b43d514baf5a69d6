# Writes go on while a slab is copied

**This is the first design.** Its writes [did not outlive the source](bugs/write-during-repair-has-one-copy.md), and [patches](store-patches.md) have replaced it.

**The problem.** A write to a slab that had lost a copy waited until the whole slab had been copied again. The largest slabs have 1 GiB,
which takes a third of a second on a link of 25 Gbit/s that carries nothing else. The mark is 250 ms, and bytes may leave the job's memory only
when two lenders hold them.

**Chosen.** The new copy takes writes while it is being filled. Each write goes to the source first, and to the new copy once the source has
acknowledged it. So a piece that is pulled later already contains the write. Only the eight pieces that are on their way may be older, and for those
the lender notes which bytes were written and keeps them ([fill.rs](../crates/lender/src/fill.rs)). That is at most 512 KiB of notes for a pull.

| Rejected, on paper | Why |
|---|---|
| Smaller slabs | A gather needs a request for each slab. |
| Acknowledge on one copy, and send what changed in a last round, as live migration does | Bytes would leave the job with one lender holding them. |
| A write first pulls the pieces that it touches | One scatter touches them all. |
| Write to both at once, and note every written byte of the slab | 128 MiB of notes for each pull, outside the lender's capacity. |
| Source first, and the write waits for the pieces on their way | No notes, but on a slow link each write waits for 4 MiB, and holds up the writes to healthy slabs behind it. |

**Measured** with `cargo bench -p farside-store -- largest`: three slabs of 1 GiB on four lenders with links of 25 Gbit/s, and a thread for each slab
that writes lines as fast as it can. A lender with two of the copies is killed. Five runs each, on a quiet machine of 8 cores.

| | Longest stall | Two copies again after |
|---|---|---|
| writes held | about 1 s | 1.0-1.5 s |
| writes go on | 7-24 ms | 1.3-2.6 s |

The repair takes longer, as it now shares the links with the writes.

## Every lost slab at once

At first a lender gave or took at most eight such pulls for one job, and a write to a ninth slab waited. But a sweep over a large object writes to all its slabs in turn, so
[a heap of 80 GB](scale-the-real-size.md) stalled for 2.6 s, and one of 20 GB for 1.1 s. An empty copy can take writes long before it is filled, and needs no notes until then.
So the job now orders a pull for every slab that a write waits for, and the target [queues them](../crates/lender/src/pull_queue.rs), two at a time from each source.
The stall fell to 41 ms, and was 29 ms with slabs of 1 GiB. That repair of 56 GB took 19 s in place of 12, as the job no longer stands still for it.

## What it does not change

- **A silent lender still holds writes for a whole slab.** A write that goes on spoils the missing lender's copy, and a lender that is paused or cut off
  may yet turn out to have the last one. So only a dead lender's copy is given up: its host refuses connections, or another lender has its address.
  A machine that loses its power is silent, not dead. A firewall that rejects makes a living lender seem dead; if the source then dies too, the slab is lost,
  where before it would have come back. A copy is given up only when a write is waiting for its slab.
- **`farside_sync` still waits for the repair of the slabs that were written.** Two lenders hold such a write, but the new copy cannot be read until it
  is complete, so the write would not outlive the source. Promise 1 says that it does.
- **If a connection breaks during the pull,** that channel's writes to the slab wait for the pull's end, and then for a fence.

A drain, or a further copy of a hot slab, lets writes go on in the same way whenever it keeps all the old copies until it is done.

## Checks

The simulator has a new story, in which pulls take seconds and lenders crash, or seem to and come back. In 6,000 seeds, 697,000 writes went to a copy
that was being filled, and 121,000 pieces landed on a newer cell. It used to demand two copies on every route. Now a route may have one, if the other's
lender has seemed dead, and in exchange it checks that two lenders have applied each write that completes. Two [plants](../tests/plants/README.md) show
that it notices if the notes are dropped, or if the new copy does not come last. On real sockets, `writes_complete_while_a_repair_stands_still…` holds the pull
in a proxy, so it checks an order and no time.

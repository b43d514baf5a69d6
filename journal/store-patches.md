# Writes during a repair: the new copy is a patch

**Patches were deleted,** since [nothing proves a death](bugs/rejected-lenders-copy-is-useless-after-a-broken-repair.md). 1a2f8d8f is the last release that has them. Packed pulls remain.

**The problem.** A write to a slab that had lost a copy waited until the whole slab had been copied. A slab of 1 GiB takes 0.34 s on an idle link of 25 Gbit/s, and the mark is 250 ms.
[A first design](store-writes-during-repair.md) let writes go on, but gave up the lost lender's copy. If that lender had only been cut off, and the source then died, the slab was lost to a single crash.

**Chosen.** The new copy [notes which bytes it has](../crates/lender/src/fill.rs), written or pulled, and serves those. The lost lender's copy is kept, as *stale*. The new one, the *patch*, has every write that
the stale one has missed, so the two together are a whole second copy. A write waits for two round trips, a fence and the order to pull, and for no data.

| If this fails next | Then |
|---|---|
| The pull, or a session | The next pull goes on in the same copy, and so do writes |
| The source | The patch serves what it has. If the lost lender returns, its copy is frozen, and the patch is finished from it |
| The patch's lender | Writes wait for a whole new copy. If the lost lender has returned, that is made in the stale copy's memory, which remains a good source for the patch throughout |
| The job, by a suspension | The patch's caretaker finishes it, from any copy that is no older than the patch's base |

| Rejected, on paper | Why |
|---|---|
| A write waits for its own 2 MiB, and the copy keeps a bit for each | A scatter touches all of them, and nothing goes on while a pull stands still. The lender's workers would have to wait for its pulling threads. It needs the same recovery |
| Slabs of 64 MiB at most | Sixteen threads that sweep wait for sixteen slabs from one source, which is 1 GiB again |
| Give the patch up when its lender falls silent | Two false suspicions and one crash would lose a slab |
| A bit for every byte | 128 MiB for each slab. Runs merge, so a sweep needs a few notes |

As every written byte is noted, the source need no longer get a write first. That rule went, with its second hop, and writes to a new copy are relayed like any others.

**Measured** with `cargo bench -p farside-store -- largest`, on a quiet machine of 32 cores, alternately with 1229e506. Three threads write lines at random to three slabs of 1 GiB, over links of 25 Gbit/s, and a lender with two copies is killed.
The least possible stall is about 1 ms: three round trips, and one line on the link. Where the rest goes was not looked into.

| | Longest stall, ms | Two copies again after, ms | The same with a sixteenth of each slab in use |
|---|---|---|---|
| Before | 957, 922, 908 | 957, 922, 907 | 902, 862, 889 |
| Now | 19, 16, 21 | 866, 874, 932 | 499, 512, 525 |

The first column is the patch's gain, and the last that of the packed pulls below. Zeros are still read, summed and stored, at 2 GB/s for each pull.
**A core job gains nothing at 16 GiB.** `rollup` on 120 lenders with one killed took 11.0, 10.8 and 10.8 s, against 10.9 and 10.9 s; the old commit's first run met its time limit and gave no figure.
There a slab has about 20 MiB, and the whole repair of 500 MiB takes 0.3-0.5 s either way, which is under 5% of the run.

**Limits.** A scattered element takes a note of 32 bytes. A lender allows a quarter of its buffers' size for notes, 40 MiB for each thread, and beyond that writes wait for their slab as before; so do those during a drain.

## Only for the dead

At first a patch was used for any suspect. But a write that is confirmed without a living lender spoils its copy, so [a pause and two deaths lost a slab](bugs/paused-lenders-copy-is-spoilt.md) that used to survive them.
Now a patch is used only if the lost lender's address refuses connections, or has another lender. A dead lender's copy cannot be spoilt, so a kill keeps its gain at no risk. For a silent one, writes wait for the repair.

| Rejected, on paper | Why |
|---|---|
| No patches at all | The only design that also survives a rejecting firewall and two deaths. But it breaks promise 13, that writes go on while a dead lender's slabs are copied |
| Believe a death only after an orderly close, which no firewall sends | A killed process resets each connection that has unread bytes, so a ping at the wrong moment would hide a real death. A proxy still feigns it |
| The job notes what it has written since, and reads the rest from the stale copy | The written part is lost all the same, and the job ends when it reads that. Unwritten slabs survive already |
| Send the missed writes to the lender when it returns | It shortens the risk after the return, but not before it |

## What was never written

A pull asks for packed replies, in which a page of zeros takes a few bytes. The source tests the bytes themselves, so no path of writing has a mark to forget. A source with no time to pack still packs zeros.
Pieces that have been written whole are not asked for.

## What the simulator found

- A patch that was left of a released slab kept a sleeping job under-replicated for ever, once `status` counted incomplete copies. Now they only show that older copies are stale.
- That cure hid a slab of which only a patch and a half-overwritten stale copy were left, and the story's operator then stopped a lender.
- Seed 400477: the news of a stale copy that the job had not known of crossed an order to pull to that lender. The job called the pull off, which dropped the copy, and yet counted it as a source.
  Another stale copy was left. It is now kept. If such a pull fails before the news comes, the copy is still dropped.

The first two were faults of the report. No seed returned a wrong byte.

## Attempts to break it

**What held.** `flapping.rs` in the store's fault tests sends every kind of request over real sockets, while one or two lenders pause and return. In 24 runs it killed 72 lenders, one at a time, and found no wrong, stale or lost byte.
A patch that has been scanned into columns is finished rightly.

**What broke.** [A drain dropped a patch](bugs/drain-drops-a-patch.md), and [a finished patch kept its notes](bugs/finished-patch-keeps-its-notes.md).

**What was weaker than at 1229e506.** [A paused lender's copy was spoilt](bugs/paused-lenders-copy-is-spoilt.md), and [a stale copy was never refreshed](bugs/stale-copy-is-never-refreshed.md) for a suspended job.
The first remains for a firewall that rejects.

**Not tried:** a suspended job on real processes, and kills of real lender processes; the lenders here ran inside the test.

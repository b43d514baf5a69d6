# A lender that was resumed from a snapshot was believed

**Status:** mended, but for [one narrow race](#what-is-left).

- **Found by:** a test of the store from outside, at b145d9d3.
- **How it showed:** a live snapshot was taken of a lender's virtual machine. The job rewrote its heap, and synced. The machine crashed, and was resumed from the snapshot. The job said `answers again`, and a further sync returned 0.
  After the other lender's crash it read 96 MiB of its *previous* values, and exited with 0. A job that was suspended meanwhile read 24 MiB of them, although the lenders had repaired for it.
- **Cause:** only epochs told old memory from new, and they move at faults, not at writes. The resumed lender had the same id, account number and epochs.
- **Fix:** each slab has a [version](../../crates/wire/src/version.rs): the epoch of its latest write, and the number of writes in that epoch. The job counts those that have completed, and each copy those that it has admitted, so a sound copy is never behind.
  - Every read, write, part of a bundle, fence and pull names the job's version, and so does the guardian. A copy that is behind refuses, and the fence that follows drops it.
  - A session that follows a lost one verifies all copies on its lender, before any sync counts on them.
  - A caretaker's clone takes its source's version, so an old copy stays old wherever it goes. Caretakers keep and clone the latest of an epoch.
- **Test:** in the simulator, `a_lender_that_is_resumed_from_a_snapshot_is_never_believed`. `tests/bugs/lender-resumed-from-a-snapshot-is-believed` has the real virtual machine.
- **Cost:** 8 bytes in each request and each part of a bundle. A read costs a load at each end, and a write an atomic update of its slab's count at each. A broken session costs one small command for each slab on that lender. The protocol changes.

| Option | Against it |
|---|---|
| The lender notices by itself, from vmgenid or a jump of its clock | Not every hypervisor gives either, and the job's first request can come before the lender has looked |
| Check at each handshake | A pooled connection that has been idle since the snapshot lives on |
| One count for each account, as the finder proposed | A caretaker's clone of an old copy lies in a sound account. And other slabs' writes can make up the count |
| Number each write, and keep the highest | Threads' writes arrive out of order, so a snapshot can have the highest and lack a lower one |
| One count for all epochs | Each failed write would leave a copy ahead for good, and so hide one lost write |
| Put the count in replies | The stale copy would take writes, and could catch up before the job had looked |

## What is left

- A count does not say *which* writes a copy has. If the resumed copy has or gets as many of *other channels'* writes as it has lost, it passes until those complete. They must have been addressed to that slab before the first lost one completed.
  So the machine has to crash, and be back, while two threads have writes in flight that are as old as the slab's first after the snapshot. The simulator's story in which a resumption takes no time fails so in 20 of 2,000 seeds, and is kept as a test that is expected to fail.
  [A count for each writer](../a-count-for-each-writer.md) took it to 0 of 6,000. It was reverted, as it is exact only with a count for each of a job's channels in every request.
  [Two parts of it that cost nothing](../a-count-for-each-writer.md#what-was-kept) are in use. With them, no seed fails in which the job has one channel.
- A copy that comes back from before its move takes up room until its slab is released or the job ends.
- Beside a suspended job, caretakers [refresh an old copy](stopping-lender-counts-on-a-resumed-copy.md) from the other. If that is lost first, the job ends with 69 when it needs that slab, and reads nothing old.

### Why no number closes the race

With *k* writes to a slab in flight, any subset of them may have completed, and the copy may hold any other subset. The copy is good if the first is contained in the second.
Sound copies often hold more than has completed, so a test for equality, such as a digest's, would refuse those. And a test of containment needs *k* bits in the request, whatever the encoding.
So every cure either names the writes, makes the order total, or has each copy keep its own history. Besides the count for each writer, these were worked through on paper:

| Cure | Why it is exact | What every job would pay |
|---|---|---|
| Number the writes, and complete them in order | What has completed is a prefix | One thread's write waits for another's, which may be asleep. The store's lanes exist to rule that out |
| Number them, and serve a read only if the copy has all up to the highest that has completed | The same | The same wait, but for reads |
| Send the prefix, and a bitmap of the next 64 | It names the set | 12 more bytes in each part of a bundle, and a lock for each write at both ends. A slab's 65th write waits for its first |
| Trust a read only if no write to its slab is in flight | The two sets are then equal | Page faults wait for write-backs |
| Each acknowledgement gives the copy's count and a digest of its history, and requests name the latest | A history that has forked has another digest | No waits. But versions become a copy's own, in relays, fences, pulls, clones and the guardian, and each copy keeps a list of recent digests |

The last turned out [not to be exact](../a-count-for-each-writer.md#why-not-the-digest).

# The design at the full target, and at ten times that

The target is 40 jobs of 16 threads, each with a heap of 600 GB and 48 GB local, on 120 lenders. **No fleet of that size was run;** [one such job](scale-the-real-size.md) was, against test lenders.
This is arithmetic from the code's constants and from costs measured on one machine, over loopback; [the fleet](fleet-on-one-machine.md)
had the target's numbers of processes and threads, and [on separate machines](fleet-on-separate-machines.md) a two-hundredth of its memory.

A heap is 286,000 lines of 2 MiB. The cluster holds 48 TB of copies, so with its slack each lender lends 450 GB and holds 400.

## Connections

A thread has a connection for each lender and class (demand, write-back, prefetch) that it has used. An object is on 16 lenders,
but each picks its own 16, so a long job comes to use nearly all. Idle connections are not closed. Up to 24 fault handlers have lanes too.

| At most | | Count |
|---|---|---|
| a job's own threads | 16 x 120 x 3, and 120 sessions | 5,880 |
| with every fault handler | 40 x 120 x 3, and 120 | 14,520 |
| into a lender, from jobs | 40 x (40 x 3 + 1) | 4,840 |
| relays, into a lender and again out of it | one for each of those connections that writes, two classes | about 3,200 |

Those counts were before [the pool of sockets](store-pool-of-sockets.md), which bounds a job to 8,192, and a lender to 16,600 for forty jobs.
Both ends raise their limit to 65,536 descriptors. Sessions are pinged each second: 4,800 small round trips in all, and
as many again while jobs look for hot lenders, or four times as many while one seems hot. What is in flight is bounded by credits, at 64 MiB for each of a lender's workers.

## Metadata, against the mark of 0.5% (3 GB)

| In the job | Each | At 600 GB | Share |
|---|---|---|---|
| a line's home and version | 16 B | 4.6 MB | 0.001% |
| a line's record | about 300 B | 86 MB | 0.014% |
| the heap's table, if all is in small blocks | 8 B for 16 KiB | 293 MB | 0.049% |
| slabs: 560 of 1 GiB in one object, 9,000 of 64 MiB in an arena | under 1 KiB | under 9 MB | 0.002% |
| **together** | | **under 0.4 GB** | **0.07%** |
| bitmaps, if every span of 16-byte blocks is partly free | a bit a slot | 4.7 GB | **0.78%** |

So the mark holds seven times over, except for the [heap's worst case](heap-out-of-band.md), which misses it. Only lines that are
split into pages need a page table, and it goes when they are evicted.

## etcd

It knows of no slab, so its load does not grow with memory. 160 leases are renewed every 2 s: 80 messages a second, none to disk.
A job's start and end are a few writes, each sent to 120 watching lenders; a lender's coming or going is sent to 40 jobs.

## Lenders' cores, and links

From [the data path](store-data-path.md) and [the relay](store-chain-or-fan-out.md): a GB written costs the lenders 1.05-1.33 s for
both copies, and a gathered element 17 ns. A GB read is taken to cost them what one direct copy written does, 0.35-0.5 s.
Suppose that every thread moves 1.5 GB/s without a break, two thirds of it reads.

| | The fleet | A job | A lender |
|---|---|---|---|
| read | 640 GB/s | 128 Gbit/s in | 2-3 cores; 43 Gbit/s out |
| written | 320 GB/s | 64 Gbit/s out | 3-4 cores; 43 Gbit/s in, 21 out as a relay |
| to buy | | 200 Gbit/s | 8 cores, 100 Gbit/s |

The switches carry 10 Tbit/s. A thread that only gathers asks for an element every 5-6 ns, so it can keep three lender cores busy:
16 on each lender, if all 640 did so at once. On links of 25 Gbit/s a job is bound by its own, and is five times slower.

A gather's round costs a request for each slab, and a send for each lender. [A join](store-credits-and-balancing.md) whose table was on all 120, with rounds of about 2,800 rows,
made 3.2 million probes a second on 8 cores, job and lenders together: 2.5 µs each. At the target a round has up to 32,768 rows and a table's object is on 4 to 16 lenders,
but a table in hundreds of objects reaches all 120, at 270 rows for each.

## Repair

[Measured](store-fencing-and-repair.md): 1 GiB in 0.59-0.75 s, from one partner, which is about 1.5 GB/s. A job has one pull from
each source at a time, and a second for a slab that a write waits for. A dead lender held 400 GB.

| The heaps are | The lender held | Two copies again after | A write to a lost slab waits |
|---|---|---|---|
| many objects, on many pairs | 10 GB of each job, shared with dozens of partners | seconds: 3.4 GB for each survivor to send and take | no longer than to make an empty copy |
| one object each, in slabs of 1 GiB | 370 slabs, each shared with [a partner of its own](store-fencing-and-repair.md) | the same, about 2.3 s | the same: 29 ms [at 300 GB](scale-the-real-size.md) |

That is after a crash, when [writes go on during the copy](store-writes-during-repair.md). A lender that is merely silent still holds a write for the copy of its whole slab, 0.7-2.3 s
for 1 GiB, which **misses the mark of 250 ms for a stall**.

## At ten times the target

With heaps of 6 TB, or with 400 jobs on 1,200 lenders, in the order in which things break:

1. **Repair.** A lender then holds 4 TB, so each survivor takes 34 GB: 23 s with one complete copy.
   An object of 6 TB also outgrows the eight lenders of its first copies, and moves on only as they fill, one lot after another.
2. **Descriptors.** A job's 8,192 sockets would no longer reach all lenders at once, so it would reconnect often, and 400 jobs could need
   166,000 descriptors at a lender. A job's objects should be kept to a subset of the lenders.
3. **Everybody talks to everybody.** 480,000 pings a second; a job's control thread polls every session each time that it wakes, and scans all
   lenders for each copy that it places.
4. **Credits.** A worker's least budget, 2 MiB, is split between its jobs: 5 KiB each among 400, which is less than one request. They stop
   bounding the queue, and only the classes protect demand reads. A gather over many objects then has 27 rows for each lender, and pays for sends and not for bytes.
5. **Addresses.** 6 TB fit the far range of 16 TiB, but an arena for unplanned small blocks has an eighth of it, 2.2 TB.

Metadata keeps its share, and etcd's 800 messages a second are still few.

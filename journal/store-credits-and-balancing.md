# Credits, and hot lenders

## Credits

**The problem.** Forty jobs that each prefetch as deep as they like fill a lender's queues, and demand reads wait behind them.

Three things work together, and `--without credits` switches off the first two:

1. Each class has its own connection, and a lender gives turns of about 128 KiB to demand first. A class that is passed over 16 times gets
   one turn, or its silence would be taken for a failure.
2. Every reply says how many bytes its connection may have in flight: a budget, split equally between jobs and then between a job's
   connections. It shrinks by a quarter in every 10 ms in which a request waited over 5 ms. What has no credit waits in the job.
3. Within a class, jobs take turns, however many connections each has.

A lender does not police credits. It reads a socket only as fast as it serves it, so a client that ignores them fills only its own
socket, and gets no more turns. That is less code than a count for each connection, and has no error to handle. The constants were
chosen on paper, not tuned.

### What the full flood changed

On slow links a demand read's p99 wait was 16 times that with no prefetching, against a mark of two. A turn is not interrupted, and the shortest
was 16 KiB, eight of that benchmark's reads. Ten jobs of 16 threads on 30 lenders of 10 Mbit/s, on eight cores, at depths 8 to 512:

| A prefetch's turn | p99 wait without prefetching | With | Cores busy |
|---|---|---|---|
| 1 KiB | 1.7 ms | 2.9-3.4 ms | 91% |
| a quarter of the usual demand read, each piece sent | 2.0 ms | 2.9-4.9 ms | 93% |
| the same, but scraps of a reply wait for the rest | 2.0 ms | 2.9 ms | 47% |

The last row also has these, which were not measured apart:

- Users are counted over as long as a request waits. In 10 ms a slow link serves only a few of its 85 connections, which then split the whole budget.
- A reply tells the delay of its own class, so demand reads do not choose a copy by the queue of prefetches.
- A channel whose replies keep coming late stops spinning for them.

**Limit.** Turns are cut only where `--bandwidth` tells the lender its link. Otherwise they are 128 KiB, tens of microseconds, and that is more than
twice the wait at an idle lender, which is none. And a reply of selected fields goes on the link whole.

### Demand can be greedy too

In [the flood through the cache](fleet-on-one-machine.md), a job at depth 1 got **11%** of what a greedy one did. A few threads of a greedy job book all its room
ahead, so its other threads fetch by demand, and those go first everywhere. The modest job had only prefetches, and so one short turn in sixteen. Gathers
are demand as well, so a fleet of joins could have done the same to a scan. A quarter of the fleet, whose links were less contested, had not shown it: 62%.

| Option | |
|---|---|
| Share out the room ahead more strictly | It cures this load and not the joins. Not built. |
| Let a job hurry a prefetch that it has come to wait for | A new message, which would itself queue behind that prefetch. Not built. |
| One fair queue over all classes, by bytes, with a head start for demand | The cleanest, but it changes the order of a single job's requests and of repair. Not built. |
| When demand has had 16 turns without a gap, the prefetches of jobs that have no demand waiting count as demand | **100%.** A lone job's order is as it was. |

## Hot lenders

Reading from the less busy of two copies halves a hot lender's share at best, so hot slabs get more copies, doubling up to 16.

- **A job cannot tell from its own traffic.** A small job uses a few of 120 lenders, so all of them look hot to it. Each answer
  therefore carries what the lender has served to everybody, and a lender is hot at five times the mean.
- **A copy must pay for itself.** Only a slab that has been read for its whole size since its last write spreads. A scan or a
  table that is being updated never does.

One thread read 64 KiB at a time from 60 slabs on 120 lenders, 30% of it from one slab, on a very busy machine. The busiest lender's
share, a second at a time:

| | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| `--without balancing` | 30.0% | | | | |
| up to 12 copies, the best of all chosen | 23.9% | 11.7% | 8.4% | 6.4% | |
| up to 12, the better of two | 21.5% | 15.1% | 5.3% | 5.5% | 5.0% |
| up to 16, the better of two | 20.3% | 8.2% | 4.7% | 3.7% | 4.2% |

Choosing the best of all copies was a mistake: news of a lender's delay is old, and the reads flocked to whichever last looked best.

### What forty jobs changed

That was enough for one job. [Forty](fleet-on-one-machine.md) got back a third of their speed. In the order found:

| What went wrong | Now |
|---|---|
| Copies doubled until the lender was under five times the mean, which still holds a fleet to a fifth of its speed. | A hot spot's slabs get at once the copies that would even it out, and move off it. |
| A pull had one share of its job's turns, beside eight readers. | Pulls take turns as a job of their own, four times as long on a slow link. |
| A hot lender that was also full was never relieved: its lack of room called off every extra copy. | Only the room at the extra copies counts. |
| All jobs would have moved to the emptiest lender. (Foreseen, not seen.) | Copies for speed go to a random one with room. |
| Bytes counted as served at a request's end. A lender busy with pulls seemed idle, so all pulls chose it, and took twice as long. | They count piece by piece. |
| Slabs that had earned a copy earlier moved first, though they were cold. | Only a job's busiest slabs move. |
| The control threads took half of all cores, polling 120 sessions for each pong. | Pongs are gathered for 10 ms, calm lenders are asked once a second, and slow links are probed less often. |
| Each new copy's fence failed the reads under way. On 25 Mbit/s some failed for a minute, and ended as `Unreachable`. | See below. |

**A read may be behind its copy's epoch.** The design has every old epoch refused. For a read that protects nothing: it was sent to a copy on the route,
which then held every completed write, and a fence takes none away. Only a copy that was made after the read's epoch still refuses it.
The other cure, one fence for a whole series of pulls, would have needed answers to be told apart by more than their epoch.

### What a real join changed

Those threads read straight through the store, each read for itself. A compiled join asks in rounds, and a round lasts as long as its slowest reply.
`bench/fleet/skewed` has one, with four threads and 120 lenders of 200 Mbit/s. On an idle virtual machine of 8 cores, one run each, of 25 to 50 s without skew:

| | Hot probes | A partition is on | One hot key took |
|---|---|---|---|
| at first | 60% | 8 pairs | 2.49x, and the busiest lender was another every few seconds |
| a hot slab is asked for in pieces, and stays put | 30% | 8 pairs | 1.32x |
| the same | 30% | 1 pair | 1.70x: half speed for the 26 s that its copies took, then full speed |
| and reads avoid lenders that are copying | 30% | 1 pair | 1.43-1.57x: from half to nearly full speed within 12 s |

- **Pieces.** All that a round wanted of the hot slab was one request, so sixteen copies served it no sooner than one. A request of over three times its
  round's mean is now cut. The join of the main job was no slower: medians of 4.55 against 4.48 s on 4 lenders, and 6.37 against 6.28 on 12, in runs that differed by 0.6-2.3 s.
- **Staying put.** Sixteen copies of a slab that takes 60% of all reads still make their lenders look hot, so it moved for ever.
- **Copying.** Every round touched the lender that was sending the next copy, and waited behind its turn, although each slab there had another copy.

The first row had twice the skew of the others, so it is not a fair start; the mark's own is 30%. [A longer run](fleet-on-one-machine.md) still misses the mark on time.
A hot key is still fetched each time that it is wanted, for [looking for duplicates costs more](sections-gathers.md). What remains is the time to react,
about 8 s of the job's on these links: the slab must be read for its whole size, and then copied two or three times.

# A wrong tile: counting what is used, not timing it

**Problem.** A tile fetches 2 MiB for each line that it turns to. Under a random plan the checker's `partition` loop gets a
tile for each of its eight stores, over 64 cursors, and ran for minutes; one generated program fetched 111 GB. Three mends
had each removed one cause. A tile gave up after twelve lines in a row that it had left within 15 µs, and that rule had
four holes. The processor time of its own faults passed for work. One lucky line, or two equal steps, cleared the count.
A tile that only turned between local lines was never counted. And each new thread, or each frame that had rested, began
with a clean record.

**Design.** `sections/src/thrift.rs` measures use instead. While a section is in debt, its windows open a page at a time,
so the loop itself reports the pages that it uses, at the price of a call each. A fetch costs 32 pages, or 128 if the
thread has used that line lately, and any turn to a line costs two. A sweep pays in the first 140 KiB of each line and
runs the rest without a call. The account is the section's, for all threads and the whole job. When it runs dry the
section's accesses are left to faults, for a pause that doubles with each failure. Processor time still counts, but only
on the way to a line that is not recent, so that a sweep through opaque code keeps its tile.

Two rounds of `partition` on four threads, 128 MiB of stores in 48 MiB, on a busy machine. The six builds are the C and
Rust clients under random plans 1 to 3. With no plan it fetches 0.11 GB in 1.9 s.

| | Fetched | Time |
|---|---|---|
| Twelve brief lines in a row | 1.7 to 7.3 GB in the three that ended | 8 to 20 s; three had not ended after 30 s |
| Every fetch costs 32 pages, and pauses do not grow | 0.7 to 8.2 GB | 3 to 23 s |
| **A recent line costs 128, and pauses double** | 0.6 to 1.4 GB | 3 to 7 s |

The second row was no bug: each of the eight tiles was rightly paid for the same pages, so together they could fetch 128
times what the loop used. One account for the whole nest would close that, but would let one wrong tile stop its sound
neighbours; it was not built.

**A scout can be wrong in the same way.** Seed 106030 still took about three minutes once its tiles gave up in time. A
scout had run far past its loop's end, reading a 40 MB array in place, at a fault for each access. Our first guess was
that faults mapped lines whole too eagerly; the second, that the scout was started too often. Counting faults between
runs changed nothing, for it was all *one* run, which made no call. So a scout now sees a large object that is not
resident a line at a time, and after sixteen faults in a run keeps for a while to what is mapped (`scout/caution.rs`).
The program then took 10 s, against 18 s with `--without sections`, on a busy machine.

**The same for residents.** A section that was only waiting for buffers bid as *needy*, and so could displace the object
of a loop that has no other way to run. It now bids like any gather. This was found by reading; no run showed it.

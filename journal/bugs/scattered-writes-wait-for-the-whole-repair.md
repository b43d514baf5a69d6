# A job that scatters its writes stands still for most of a repair

**Status:** open. It costs time, and no data.

- **Found by:** [the runs on separate machines](../scale-questions-for-separate-machines.md).
- **How it shows:** `pagerank` at 300 GB lost a rack of three lenders while it partitioned its edges. A thread stalled for 11.9 s, against a mark of 1 s, and the job hardly moved for 17 s.
- **Cause:** a write to a slab that has lost a copy [waits until all of that slab is copied](rejected-lenders-copy-is-useless-after-a-broken-repair.md). A slab that is waited for goes first, so a sweep waits for one or two.
  But a scatter to 1,024 places waits for nearly every lost slab of its array at once: here about 34 GiB, by the array's share of the heap. The lenders copied 52 GiB in those 17 s.
  So the stall is the array's lost bytes divided by the rate of repair, and grows with the lenders' size. That is read from the code and these figures; the waits were not traced.
- **Test:** none that fails. `cargo bench -p farside-store -- huge` is a scale model, and prints the stall.

| Option, by reasoning | Against it |
|---|---|
| Smaller slabs: these had 550 MiB | It helps a sweep, but a scatter waits for the same bytes. A gather needs a request for each slab |
| [Patches](../store-patches.md) | They spoil the copy of a lender that only seemed dead |
| Keep the waiting writes in local memory | A scatter fills any buffer, which only delays the stall by a few seconds |
| Write changed lines to new places, on two living lenders | The likeliest cure, as no old copy is spoilt. But it takes room beyond that for repair, a part of a line needs the rest read first, and sections address a slab without a lock |

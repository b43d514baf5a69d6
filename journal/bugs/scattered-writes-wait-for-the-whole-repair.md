# A job that scatters its writes stands still for most of a repair

**Status:** mended for page faults, scatters, partitions and streams. It cost time, and no data.

- **Found by:** [the runs on separate machines](../scale-questions-for-separate-machines.md).
- **How it shows:** `pagerank` at 300 GB lost a rack of three lenders while it partitioned its edges. A thread stalled for 11.9 s, against a mark of 1 s, and the job hardly moved for 17 s.
- **Cause:** a write to a slab that has lost a copy [waits until all of that slab is copied](rejected-lenders-copy-is-useless-after-a-broken-repair.md). A slab that is waited for goes first, so a sweep waits for one or two.
  But a scatter to 1,024 places waits for nearly every lost slab of its array at once: here about 34 GiB, by the array's share of the heap. The lenders copied 52 GiB in those 17 s.
  So the stall is the array's lost bytes divided by the rate of repair, and grows with the lenders' size. That is read from the code and these figures; the waits were not traced.
- **Fix:** such writes [wait in local memory](../writes-wait-at-home.md), and delay only their own slab.
- **Tests:** `crates/sections/tests/repairs.rs` holds every pull in a proxy. Each kind of writer must go on, and its release or sync must not. The simulator has `held_writes_keep_their_order…`.
- **What it costs a plain job:** one load for each eviction of a dirty line, and one for each pump of a wait for a drain.

## What is left

- A release waits for the held drains of an object that may be read, and so does the end of a loop. So a loop that releases often still stalls, as does one whose held writes fill a quarter of the budget.
- Gathers that update their records, growing vectors and sectors wait as before, since they read what they have written. Each stalls until the slabs that it needs are repaired.
- So do the pages of a job that has registered memory with the kernel, or has changed their protection, if their write-back was in flight at the loss.
- Two threads' scatters to one slab are compared with all that is held, so they slow down as that grows.

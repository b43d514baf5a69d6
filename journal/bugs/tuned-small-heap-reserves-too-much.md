# A tuned program reserved 420 MiB for a heap of 2 MiB

**Status:** mended.

- **Found by:** the outside check of the promises.
- **How it showed:** 44 small hash tables, each at an allocation site of its own. The saved scenario `small-heap` broke promise 50 too.
- **Cause:** each site's arena began a line and committed three more. Each thread's plot began another, and the cache reserved up to half the heap on top.
  The rule: all that is reserved ahead is bounded for the whole job, by about 50 MiB or a few percent of its heap.
- **Fix:** a job has 8 arenas for sites and 4 plots, and [one more of each](../../crates/heap/src/permits.rs) for every 128 MiB of its heap. Other sites share the pool and the general arena
  until then. An arena commits a 128th ahead, and no longer four lines. The cache's spare is 24 MiB or a 64th of the heap. So that slabs stay large, a small step
  of a large arena is one slab, and the next step goes to the next pair of lenders.
- **What is left:** spare in a slab that is in use still cannot be given back. It is within what [the sizing rule](../../docs/jobs/sizing.md) allows for.
- **Test:** `many_sites_and_threads_commit_little_more_than_they_use` in `crates/heap`, and `many_arenas_together_reserve_little_ahead` in `crates/cache/tests`; seen to fail without the fix.
- **Cost:** not measured. A heap of a few GiB or less with many sites or threads has fewer arenas and plots, and its arenas are striped more coarsely.
- **Attempts to break it:** a tester's notes: a tuned program with 60 allocation sites, on 4, 16 and 32 threads. It reserved 21-34 MiB beyond heaps of 19-181 MiB.

# Memory that was given back beside some in use stayed reserved

**Status:** mended for the job itself. Other jobs get the room only in whole slabs.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** 300 of 512 MiB were refused with 25 in use: after `munmap` or `mremap` of a part of a mapping, a lowered `sbrk`, or frees that left a few blocks scattered.
- **Cause:** a place on the lenders belonged to one address, and slabs that were reserved together went back only together. The rule: after a free, more is granted.
- **Fix:** [a vacant place](../../crates/cache/src/space/places.rs) can go to any line of the job, and no data moves. Vacancies beyond the job's allowance of spare are used before
  new slabs, and all of them before a refusal. Each slab goes back with its last line. An object fills one slab on each pair of lenders before it begins the next ones, so a part that is cut off frees its own.
- **Tests:** `places.rs` in the cache's tests, where lines are granted exactly up to a quota, and `memory_that_is_given_back…` in `room.rs`; seen to fail without the fix.
- **Cost:** speed was not measured. An object that is made after such frees lies on other objects' slabs, so a gather from it may take more requests; and freeing it while
  a forked child lives takes copies. A sweep of a huge object uses eight pairs of lenders at a time, where it used all that have second copies.
- **What is left:** a slab that has one line in use serves only its own job: `scattered-frees-keep-slabs-from-others` in `tests/bugs`. So does up to a slab on each pair at either end of a cut.
  Lines would have to move. Sections read and drain by slab and offset without a lock, so a move could give them wrong bytes, and it was not tried. Nor can a line of 2 MiB go back while a small block lives in it.
- **Attempts to break it:** its author's `regrower.c` checks every piece on three threads, beside syncs and forks, with a lender killed.
  A tester's notes: About 250 runs of three self-checking programs on up to four threads, untuned, tuned and with random plans, which mixed all sizes of block with cut,
  protected, discarded and regrown mappings, `sbrk`, syncs and over 3,000 forks; about 100 were in small clusters, and 140 had a lender killed. It held: no wrong byte, no
  dirty new memory, no crash and no hang.

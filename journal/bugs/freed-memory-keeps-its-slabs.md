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

## Smaller slabs were tried

A slab of one line goes back with that line. The commit "Try slabs of single lines for arenas" gives arenas slabs of `TRIAL_SLAB_LINES`, and the next reverts it. With 1 or 4 lines the reproducer passes.
These are three alternating runs on four crowded cores, with four lenders and TLS:

| | As shipped | Slabs of one line |
|---|---|---|
| Filling 1,000 MiB with small blocks, s | 1.40, 1.29, 1.19 | 1.11, 1.33, 1.18 |
| Repairing a lender's share of that, s | 0.4, 0.4, 0.6 | 0.8, 0.9, 0.8 |
| A tuned gather of 6 million from 900 MiB of small blocks, s | 0.91, 0.84, 0.59 | 1.16, 1.18, 0.72 |

So a plain job's gathers take a quarter longer or more, and its repairs nearly twice as long, at a single gigabyte. Both costs should grow with the heap: a request names 32 slabs at most, and 300 GB would be 150,000 slabs. It was reverted.

| Other option, not built | Against it |
|---|---|
| Small slabs only for a job's first gigabyte or two | It would pass the tests, and help no job of the size that fills a real cluster |
| Small slabs only for blocks of a line or so | An arena's vacancies serve all sizes. And arrays of a few MiB, as numpy makes and frees them, would be spread over thousands of slabs |
| A lender takes back single lines of a slab | A slab's size would vary, in promises, pulls, clones and the guardian. The job would have to ask again for room that is now surely its own |

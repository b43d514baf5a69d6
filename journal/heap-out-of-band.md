# The heap keeps its books outside the memory that it hands out

## The problem

`free` of an evicted block must not fetch it, and `malloc` must not dirty a line. glibc, mimalloc and snmalloc all link
free blocks through the blocks themselves, so freeing a cold list would fetch every line, dirty it, and write it back.
And a hundred million live blocks have to fit beside a 48 MiB cap.

## Options

| Option | Verdict |
|---|---|
| An existing allocator over our arenas | Those with free lists in the blocks fail the first need. jemalloc does not, but it is C, and it purges by the page where we can discard only whole lines. It does run *on* Farside, through `mmap`. None was timed for this choice. |
| A bit for every slot | 0.78% of the heap for 16-byte blocks: 12.5 MB for a hundred million, a quarter of the smallest cap. |
| A bit for every slot of *partly free* spans only | Chosen. A full span has one word for each 16 KiB (0.05%), and nothing else. The worst case is still 0.78%, when every span of 16-byte blocks is partly free. Past an eighth of the budget, bitmaps are now [kept in far memory](cache-footprint.md). |

Thread caches are stacks of addresses, so they touch no block either.

## What it costs

`bench/malloc.c`, CPU nanoseconds for a `malloc`, a one-byte store and a `free`; one run, on a very busy machine (load
200 on 16 cores). The job had room for everything.

| Pattern | glibc | our library, not a job | a job | glibc, 4 threads | a job, 4 threads |
|---|---|---|---|---|---|
| One 32 B temporary | 10.1 | 12.7 | 13.7 | 11.0 | 13.3 |
| One 16 KiB temporary | 34.4 | 37.8 | 10.6 | 36.6 | 11.4 |
| One 256 KiB temporary | 32.6 | 35.8 | 230 | 48.8 | 265 |
| 2M nodes, built then freed | 52.6 | 61.7 | 35.9 | 60.2 | 45.2 |
| 100k blocks of 16-512 B, replaced at random | 289 | 323 | 78 | 373 | 95 |

Runs take a lock and two B-trees, and are seven times dearer than glibc's. We left that: filling such a block takes
microseconds. Not touching blocks makes random frees much cheaper even when all is local.

## The pool

Locks, task queues and a batch's temporaries are small, hot and written all the time. In a far arena they would share
lines with cold data, and a fault on one stalls every thread. So untagged small blocks come first from a 32nd of the
budget that is never evicted. A size class may hold no more than the pool still has free, as a port may in a switch's
shared buffer. So a class of millions stops at half, and the next size still finds room.

## Giving memory back: two wrong guesses

- We kept a few freed lines for reuse, and expected lenders to get all the rest back. But lenders reclaim whole slabs,
  and lines are striped over them, so the last few lines held the newest and largest slabs. A job that had freed 256 MiB
  never got down to 32 MiB. Now a thread trims the arenas each second.
- The heap committed a quarter ahead, and the cache reserved a half ahead. With what we reckon was 280 MiB live, a cluster that holds
  two copies of 384 MiB refused an allocation. It is now a sixteenth and an eighth. Only an arena that is striped
  narrowly still grows by half, as a gather costs a request for each slab.


## Plots

Threads refilled their caches from the same spans, a few KiB at a time. So a thread that later swept its own strings used a quarter of each line that it fetched.
Now a thread that has taken 2 MiB of new spans at one site cuts further ones from a line of its own. At 4 GiB, `url_counts` fetched 14.6 GB instead of 36.9, and
`name_totals` 9.3 instead of 15.6. The first took 32 s instead of 35, in single runs.

Each plot is a half-filled line that stays in use, so an arena's plots may take a sixteenth of the budget, and later threads do without. Free slots are still used
first. And no plot is begun while the arena has many gaps, or vectors that grow would never fill those that they leave.

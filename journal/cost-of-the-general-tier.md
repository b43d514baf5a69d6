# Where the general tier's time goes, and what a hit costs

**Problem.** Over twenty programs, sectors and twins held 36% of the time above the floor. A study of those programs blamed their hits, and named the sweep of the index that recalls a line.

## The budget

Samples of whole jobs at 1 GiB, with 4 threads, on aa677c28. **No line of the runtime has more than 1.3% of them.**

| | `care_pathways` | `card_velocity` |
|---|---|---|
| The kernel, much of it polling | 37% | 22% |
| The program and its twins' own code | 6% | 16% |
| The runtime | 52% | 60% |
| In that, roughly: twins' stores and copies | 10% | 12% |
| Giving sectors their ways, and fetching them | 7% | 6% |
| The real run's loads and stores | 3% | 12% |
| The local heap, mostly for write-backs | 3% | 2% |

So hits are the limit only where a sector is used many times, as in a sort of a few rows through pointers. Elsewhere only fewer sectors or fewer rounds would help much.

## The options

The timed runs are on a quiet machine of 32 cores, at 3 GiB with 8% local, 4 threads and 4 lenders. Four programs ran side by side, and the commits alternately.

| Option | Outcome |
|---|---|
| **[A table of the ways that a thread has just used](../crates/shared-cache/src/recent.rs),** before its predictor | **Kept.** A repeated load takes about 55 instructions and no call, for about 150. `claims_adjudication` sorts each member's claims through pointers: that phase took 11.7, 11.5 and 11.2 s, against 14.4, 16.4 and 16.2. It takes 1 KiB of each thread's stack |
| A shared cache of a third of the budget, not 5% | **Lost.** `care_pathways` read 5% less, in 1.2 million rounds for 0.66, and took 113, 117 and 111 s, against 98, 108 and 107. It had the table above too. Probably the ring took the room that is granted to strands, which shortens their windows. The code is 6e22917b |
| The same table in compiled code, with no call | Not built. It would save perhaps 30 instructions more, and enlarge every access |

**A wrong guess:** that a larger ring must help skewed keys. But the doubled rounds say where to look next: at 3 GiB a round of `care_pathways` holds only about 400 sectors. Its windows are bounded by their grant of memory, or by the predictor.

## Recalling a line without a sweep

The sweep reads up to 32,768 sets. It was 3.6% of one run of `card_velocity`, and about 1% of what the twenty programs lose. None of these was built, but [marks by region](cheaper-twins-and-sectors.md) were later.

| Option | Why not |
|---|---|
| A bit for each page of a line in which a sector was added | By the counts, a line of that program gets thousands of sectors between two recalls, so all bits would be set |
| A count of sectors for each line | Two more contended atomics in each sector's life |
| Each way's line in a compact array, which a recall scans | About twenty times quicker. But the mark must be visible before the adder sees that the line is shared, which is one more locked instruction for each sector: by estimate as much as it saves |
| The same, with the way locked before the set, which needs no such instruction | Unsound: a late adder could hold a way whose memory is being given back |
| A line in a quarter as many sets | A dense table would overflow them. Worth a trial |

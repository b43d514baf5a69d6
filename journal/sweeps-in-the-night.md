# Sweeps and scatters in the night: what `pagerank` must move, and what it need not

**The problem.** In the night (16 GiB, 8% local, 16 threads, 120 lenders, TLS, a kill) `pagerank` took 23.2 s on a quiet Zen 3, against 9.2 all-local: 1.8 to generate, 10.1 to build and 11.0 to rank.
It read 87 GB, a tenth of them by page faults, wrote 63, and made 234,000 sends.

Unless a row says otherwise, the figures here are from four cores of a crowded Zen 5, with 2 GiB, two threads, lenders on two cores, and TLS. That has the night's bytes for each core.
Like runs differed by up to a half, so **the counts are evidence, and the times are only hints.** Only the larger sends were timed by themselves on a quiet machine.

## The fewest bytes

| GB in the night | Read | Must read | Written, both copies | Must write |
|---|---|---|---|---|
| Generate | | | 16.9 | 16.9 |
| Two counts, and the degrees | 12.8 | 12.7 | 0.1 | 0 to 0.5 |
| Two partitions | 16.9 | 16.9 | 33.8 | 33.8 |
| Adjacency lists | 8.7 | 8.5 | 9.9 | 9.5 |
| Ranking: the edges | 41.1 | 42.3 | | |
| Ranking: offsets and degrees | 6.2 | 0.8, if they are kept packed | | |
| Ranking: ranks and shares | 0.8 | 0 | 1.7 | 0 |

So the job moves within 6% of what its passes need, given that an array has seven times the budget. **The wrong guess was that the bytes by page faults were wasted bytes.** They were the adjacency lists' one reading of the edges.
What can go is the waiting for them, and the last two rows.

## What changed

| Change | Figure | Before | After |
|---|---|---|---|
| A tile follows a sweep through a moving range | MB read by page faults, at 4 GiB | 2,188 and 2,216 | 629 |
| | The adjacency lists with buckets of 8 MB, as the night has, s | 1.61, 1.72 | 1.53, 1.41 |
| A swept object's pin may take 80% of the budget, not 70% | GB written | 9.1 | 7.8 |
| | Ranking, s. The second figure is with 10% local and the old rule | 5.0 | 3.6, 3.3 |
| Tightly packed fields displace others | GB read at 4 GiB, with the ranks pinned | 21.8 | 21.3 |

**Swept ranges.** The loop counts a bucket's edges forwards, and places them backwards. Its plan was a tile on a moving range, and such tiles left everything to page faults. So the nest went over to its plan, paid for the checks, and still
took a fault for each line, of about 4 ms in the night. The tile now steps as any other does, with three differences.

- It retires nothing, as the loop comes back.
- A step counts only if it enters the line at its edge, and fetching begins with the second step. So short ranges and random accesses fetch no line.
- After a range that was swept, it maps the first line of the next at once.

A bucket at 2 GiB is half a line, so there this changes nothing. The stores to the lists still fault once for each line, but fetch nothing.

On the quiet machine the night's build then took 8.87, 8.81 and 9.38 s against 10.37, 10.39 and 9.72, and the job 22.3, 22.1 and 22.5 against 24.0, 24.0 and 23.3. **That is not this change alone:** the later build also had the larger sends below,
and lenders that receive writes without moving them. The earlier one had built in 9.1 to 9.7 s shortly before. The tile waits for 18 thread-seconds, its own socket work included, where the faults took 21 to 24.

With 16 threads at 2 GiB, and in the later run a lender killed, the job read 11.8 GB before and 11.7 after, and wrote 9.3 and 8.3.

**The pin.** The shares and the ranks took 201.3 MB at 4 GiB, and the limit was 201.6 or a little less, as the sockets' and the cipher's memory varied. That was why TLS sometimes wrote 18.3 GB for 15.7. The night has room to spare, so this gains it nothing.
The cliff has only moved. A pin of a part of an object would remove it, but room is divided in proportion to the stakes, by which the ranks would get a quarter of it.

**Kept fields.** The offsets pack to a fifth and the edges to five sixths, but both come back in the same sweep, and the edges took the room. In the night this should save 3 GB, by calculation.
A field is classed by its first page. Loose fields leave a sixteenth of the room free, which is the cost to a program that has no tight ones.

**Streams that write** keep whole chunks now, and have fewer buffers if the budget is short. With halved chunks `rollup`'s update made two requests for each line. With the night's budget for each thread nothing changes.
The kept fields' new order also takes `rollup` at 4 GiB from 7.38 GB to 6.92.

## Larger sends: built, and taken back

With 120 lenders in place of 16, the partitions cost them 8.7 and 9.7 core-seconds in place of 6.4 and 6.5, for the same bytes and sends. Each send wakes two processes whose caches are cold.
So fills sent 1 MiB at a time where the sockets allowed, and wide fields got a deep ring. The commits titled "Send a write buffer's blocks by the mebibyte where sockets allow" and "Ask for a line's fields in one send" have that.

| | Before | With both |
|---|---|---|
| Core-seconds of 120 lenders on two cores, while the job generates | 2.06, 1.79, 2.48 | 1.60, 1.52, 1.26 |
| The same, while it counts | 1.73, 0.93, 1.54 | 0.86, 0.91, 0.81 |
| **The night on the quiet machine:** generating, s | 1.57 to 1.64 | 1.58 |
| Its build, s | 9.1 to 9.7 | 9.34, 9.40 |

The wrong guess was that 120 lenders on two cores behave as they do on sixteen, where a fifth to a third of the time is idle. `rollup` gained nothing either.

## Other programs

1 GiB, two threads, eight lenders, the same tuned programs with the runtime before and after, the larger sends included. Every answer was the same.

| | GB read | GB written | Thousands of sends |
|---|---|---|---|
| `citation-hits` | 6.09, 6.08 | 3.00, 3.00 | 41, 41 |
| `supplier-exposure` | 6.09, 6.11 | 2.27, 2.28 | 101, 101 |
| `mule_rank`, twice | 12.8, 13.5; 13.1, 13.3 | 5.1, 5.8; 6.0, 5.6 | 211, 211; 185, 184 |

`mule_rank` varies in its build, which uses the shared cache: that took 16 and 17 s before, and 22 and 23 after, once for the same processor time. In two more pairs, side by side on busier cores, the whole job took 65 and 67 s before, and 57 and 56 after.
`referral_network` did not end within the 40 s that we gave it, with either runtime.

## What failed

| Tried | Result |
|---|---|
| Shorter chunks, so that the random reads do not push them out of the cache | One stream took each size in turn, for 8 MB at a time. The loop and the runtime took 4.7 + 2.0 ns an edge with 256 KiB, 4.8 + 2.2 with 128, 4.7 + 2.4 with 64 and 5.4 + 2.7 with 32. Two more runs agreed |
| The ranking loses because the shares are in small pages | Small pages do double the loop's time in a model. But with 16 threads, the job had more in huge pages than both its pins take |
| Another hint or distance for the prefetch | In a model of the loop at full size, on four cores, an edge takes 10.5 ns with no prefetch, 5.2 with one 48 ahead, and 3.7 with 128 or 300, by any hint. The prefetches alone take as long. With 16 threads on the quiet Zen 3 it takes 10.8 to 11.4 with none, and 9.3 to 10.8 with any of thirteen hints and distances |
| Prefetching cold shares past the last cache, by a bitmap of the hottest 32 MB | 10.2 to 11.4 ns in that model on Zen 3 |
| Two streams for the adjacency lists, one each way, and no mapping | It reads the edges twice. The phase took 2.6 to 2.9 s against 1.4 to 2.3, although the short buckets of 2 GiB are against it |
| A partition holds 10 MB of finished blocks, not 8 | A few per cent fewer sends. The night built in 9.20 s, against 9.1 to 9.7 |
| Blocks of 32 KiB | The lenders took 5 and 18% less than with 16. But a thousand of them for each thread are 60% of the budget, and buffers may have half |
| The kill stalls a partition | With 16 lenders the repair took 0.4 s, and the longest wait 0.1 |

## What stands in the way

- **The cost of a byte.** On four cores the build keeps the lenders' two full: about 1.4 core-seconds for each GB that is written and 0.6 for each that is read, before TLS had records of its own. The job pays 2 ns an edge to receive the edges, beside the loop's 4.7.
- **The ranking loop waits for memory,** as the stock one does. In the night it takes 122 core-seconds, or 11.5 ns an edge, where the model takes 10 and its prefetches alone 7.2. With 1 ns for each edge when all is cached, no shorter loop can help.
  So ranking takes 7.6 s before any byte is received, and all-local 6.9. It takes 11.
- **The build's two loops** take 21 and 17 core-seconds in the night, where the whole all-local build takes 25. Both sides idle for a fifth to a third of the build, and no wider window changed that.
- **A partition's sends** have about 270 KiB among 60 pairs, as each thread holds its own blocks. Queues for all threads would fill 1 MiB with a quarter of the memory. But a release would have to wait for other threads' sends, and larger sends have so far gained nothing.
- **Fresh lines could stay in idle budget,** and so spare the first fill of the ranks and 9% of the edges a round trip: 0.4 s, by estimate. Lines that stay are not counted as swept, so the ranks would lose their pin. It was not built.
- **Fingerprints and fresh frames** are a fifth of the job's samples in the adjacency lists.

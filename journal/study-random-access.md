# Study: what random access costs over TCP

Before any design, throwaway programs did by hand what a compiler might one day generate. This one asked whether a hash
join or PageRank can be fast when the table is on another machine. It had no bounds checks, failure handling or flow
control. It ran on loopback TCP with 10 µs added (20 µs for the batched join), and checked every answer against a local run.

## A request is dear, and an address is cheap

| Addresses in a request, 8 bytes each | 1 | 64 | 512 | 4,096 |
|---|---|---|---|---|
| Client CPU for each, ns | 5,245 | 92 | 16 | 6 |

Nearly all of the first figure is one `send`. Keeping 64 requests in flight hides the latency but not that, and left
PageRank about 200 times slower than local. Page faults were worse: 840 times with one thread, 3,200 with four.
**So the protocol is vectored, and loops must look thousands of iterations ahead.**

## Few lenders for one object

A window of addresses is split by lender, and each part is a `send`. With 4,096 addresses in a window, each cost 11 ns on
4 polling lenders, 74 ns on 16 sleeping ones and 690 ns on 120. It took a window of 256,000 to bring 120 lenders back to
20 ns. **So an object that is read at random is striped over few lenders,** and different objects choose different ones.

## Replies by position, not through a cache

| Slowdown, 4 threads | A hashed software cache (8-way, SIMD) | Replies read in the order of asking |
|---|---|---|
| PageRank | 0.8-1.0x | 0.4-0.5x |
| Join probe | 2.1-2.9x | 0.6-0.9x |

The cache saves traffic on hot keys, and spends more than that on looking things up. A group-by that removed duplicates
through the cache took 109-130 ns a row; one that fetched duplicates and checked a store buffer took about 55, which was
1.3-2.5x. **So hot loops do no cache look-ups.**

## Short batches

Real joins work in batches of about a thousand rows. Fetching each batch in blocking rounds took 4.5 rounds, not the
expected 3, because some row always probes further: 2.3x on twelve lenders and 1.7x on one. Looking ahead past the batch's
end gave 0.6-0.9x. Recomputing each address in the real loop and comparing it with the one fetched was lost in the noise.
**So buffers outlive a loop, and look-ahead is only a prediction that the real loop checks.**

## Why the ratios flatter

A dependent miss took 505 ns on that virtual machine, so the local baseline was slow; on data that fits the processor's
cache the batched join was 1.1-1.3x. A ratio under 1 spends the lenders' cores. The machine was shared, and medians moved
by 40% between series. Loopback has no bandwidth limit, and each thread moved 1-2.3 GB/s.

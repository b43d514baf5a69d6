# What a request costs

**The aim** was to stay within 1.5x of the study's client, which has no checksums, bounds checks, credits or failover.

Side by side, at real-time priority on the same five cores of a very busy machine (so both are slower than the study's own tables):

| client's time | store | study |
|---|---|---|
| gather of 4,096 x 8 B, ns an element | 5.3, 5.9 | 6.8, 6.7 |
| read in 256 KiB, s/GB | 0.30 | 0.27 |
| read in 2 MiB, s/GB | 0.34 | 0.28 |
| write in 256 KiB, two copies, s/GB | 0.44 relayed, 0.96 direct | 0.76 |

The store's figure leaves out polls that found nothing; the study's is its thread's CPU time. Other series of the store gave 0.20-0.35 s/GB for
reads. A blocking round takes 35 µs for one element, 55 µs for two gathers of 500 and 75 µs for four, the 20 µs of latency included.

**What makes it cheap**

- Replies have no header, and are as long as was asked for even when they fail. So one `recvmsg` puts many replies straight in place.
- Checksums trail. Each end works in pieces of 128-256 KiB, and sums a piece next to its copy.
- Each class has its own connection, so a demand read never queues in a socket behind a prefetch. One `poll` covers the busy ones.
- A lender copies a read out before it sums it. Summing in place would save that copy, but a write in between would break the checksum.

**The lender's loops** are bound by memory. Lender time with each kind of prefetch, one series at real-time priority:

| prefetch | elements ahead, rows ahead | gather, ns an element | 3 fields of 128 B, ns a row |
|---|---|---|---|
| none | | 28.2 | 29.8 |
| into L1 | 32, 32 | 23.4 | 24.8 |
| non-temporal | 32, 64 | 22.5 | 38.9 |
| into L2 | 16, 24 (blocks of 4 rows) | 24.9 | 28.5 |
| into L2 | 32, 64 | 17.4 | 21.1 |
| into L2 | 96, 200 | 16.7 | 20.9 |

They prefetch into L2, 64 elements or 128 rows ahead.

**A wrong guess: that yielding makes polling harmless.** With seven runnable threads to a core, the outside checker saw a blocking
read take 40 ms: each yield gave away a time slice, where a sleeper would have been woken first. Now a yield that takes over 500 µs
makes either end sleep instead, for sixteen times as long.

**The checksum** took twice as long on a processor whose carry-less multiplier has only 256 bits. µs for a MB, on a Zen 3:

| `crc-fast`, CRC-32C | its CRC-64 | the `crc32c` crate | XXH3 | ours, with the multiplier and the CRC instruction side by side |
|---|---|---|---|---|
| 56 | 78 | 45 | 22 | 27 |

XXH3 would have given up the certain detection of short bursts, and we found no crate with the fused loop for such vectors. So those
ninety lines are our own, and are tested against the crate.

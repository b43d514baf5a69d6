# An object that is gathered from stays on its lenders

**Problem.** Each round of a gather costs a send, about 50 µs of the job's time with its reply, to every pair of lenders that holds a part of the object.
An object moved on from a lender that had half the median's room. Among 120 small lenders, `join`'s index so came to lie on some twenty pairs.
The planner had a narrow stripe for chains, but looked for them only within one loop. A hash table's control bytes and buckets are loaded in different ones.

**Now** every site that gets a third of its accesses from gathers has a narrow stripe: a lender for each of the job's cores. The search for chains is gone.
And a narrow object keeps its pairs until they are crowded, or share 2 GiB of it.

| Option | Against it |
|---|---|
| Every object stays | Sweeps gain nothing by it, and lenders would fill unevenly for all jobs. |
| Fewer lenders than cores | [Tried](sections-batch-length.md#tried-with-switches): what the job saves in sends it spends waiting. |
| Slabs four times as large | 1% fewer sends in [the study](reads-among-many-lenders.md), and room for repair comes in whole slabs. |

**The price.** A lender with such an object is fuller than its neighbours, and more of its repair comes from one partner.

## Figures

In the study, with 8 threads on 120 lenders, staying took the sends from 843,000 to 648,000. With this change and those sizes, eight lenders served all of the index: 1.0-1.2 GB each, and the next 0.4.

# Hundreds of gigabytes of real bytes

**The question.** One machine's lenders hold only 32 GiB of heap, so [the runs at 600 GB](scale-the-real-size.md) used lenders that regenerate their bytes. Does a job with 300 GB of real bytes stay right,
and keep its pace, on a machine that really lacks the memory, while one lender is destroyed and another is cut off?

**The smallest cluster.** Machines have 8 cores and 32 GiB, of which a lender can give 29. Two copies need 20 of them, the two failures two more, and the room for repair one. The job has one more, with 24 GB local.
The job is [`ledger.c`](../bench/real-size/ledger.c), tuned at 1.6 GB. Its rate is to be compared with bare sockets' between the same machines.

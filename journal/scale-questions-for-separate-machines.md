# Two questions for separate machines

One machine's lenders hold about 40 GiB of heap, and its repairs cross no network. Neither question has been put yet.

## Are the core jobs right at 300 GB while a rack is destroyed?

And are their bytes and sends for each gigabyte within 20% of those at 16 GiB? Only [a simple ledger](scale-real-bytes.md) has run at that size, and it lost lenders one at a time.

**The smallest cluster.** With machines of 8 cores and 32 GiB, a lender gives 29 GiB. [The rule](../docs/jobs/sizing.md#lenders-memory) wants 2.1 times 280 GiB, and the largest rack. That is 24 lenders in eight racks of three, one machine for the job, and one for etcd.
If the job's `peak_reserved_bytes` at 16 GiB is more than its resident peak, add lenders in proportion.

1. Set the cluster up as [the guide](../docs/operating/cluster.md) says, with `--rack`. Measure bare sockets from the job's machine to all lenders at once.
2. No machine holds the stock build's heap. So run the untuned build or the tuned one once without a fault, with seed 1, and keep its output. That shows a change by the fault, not a fault of the size.
3. `bench/fleet/rack-loss join --mb 286000 --threads 8 --expected FILE --destroy COMMAND`, where the command cuts the power of one rack. Replace the rack, and repeat with `pagerank`.

## How long do writers stall while a lender of tens of gigabytes is repaired?

The mark is one second, whatever the size. The ledger's longest stall was 1.05 s, on a network that stalled nearly as long without any fault.

The same cluster and script answer it. The script strikes while the job is writing its first heap, and prints the longest stall. Give it a command that destroys one lender, and compare with a run whose command is `true`. If that one stalls for over half a second, the network cannot answer the question.

## Tried on one machine

`bench/fleet/rack-loss join --mb 768 --lenders 8`, on crowded cores, lost two lenders of eight at once. The job was right, and its longest stall was 0.19 s.

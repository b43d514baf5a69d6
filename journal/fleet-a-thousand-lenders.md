# A thousand lenders and two hundred jobs

**The problem.** [`bench/fleet/crowd`](../bench/fleet/crowd) had run only at a fifth of its size. All runs here shared 32 cores and 125 GiB with builds and tests, so believe their counts before their seconds.

## Steps up, at 0c93a12f

| Lenders, jobs | Lenders up after | Heaps filled after | The machine's threads | Outcome |
|---|---|---|---|---|
| 200, 40 | 1.2 s | 5.5 s | 4,800 | All were right, after a repair beside suspended jobs |
| 300, 60 | 1.1 s | 7.3 s | 7,200 | Repaired; then stopped, as other work needed the memory |
| 500, 100 | 3.6 s | Not in 130 s | 10,600, then **26,800** | Stopped at a load average of 1,000, beside eight builds |

**A crowd that lacks cores collapses.** In the third run etcd fell behind, and nine jobs stood still for want of a permit. So it can go with 150 lenders and 40 jobs on 16 busy cores: they filled their heaps in 41 s, 51 s and over 90 s, and in 3 s on all 32.
Much of the upkeep is due by the second and not by the byte, and goes with lenders times jobs. A profile at 300 and 60 was flat, with no function of Farside's over 3%. On separate machines only etcd would bear that product.

## Two mends

**A thread for each lender.** When the 500's jobs were killed, the threads rose by 16,000 within seconds. An agent that cannot report an exit to etcd tells every lender itself, and started a thread for each: 200,000 at the full size.
That was found by reading, and fits the figures. [Now](../crates/supervisor/src/agent/freeing.rs) 32 threads work off a queue, in which lenders that have failed come last. It costs nothing up to 32 lenders that are silent; beyond that, others can wait for a timeout of 3 s.
Rounds of `ask_all` would have been less code, but one silent lender would hold up the next heap's round for all.

**Every job's figures woke every lender.** A job rewrites its entry up to once a second, and each lender then went through all its jobs. [The mirror](../crates/cluster/src/directory/mirror.rs) still takes the entry in, but wakes a lender only for one that comes or goes, and for orders.

| 150 lenders while 40 jobs start, and 5 s more; alternately | Their main threads' processor seconds | Wakings | Heaps filled after, s |
|---|---|---|---|
| Before | 5.4, 5.2, 5.2 | 20,700, 21,000, 20,000 | 3.6, 3.5, 3.2 |
| After | 2.2, 2.1, 2.2 | 9,500, 8,900, 8,400 | 2.8, 3.0, 2.7 |

That does not end the collapse: the 51 s above were with it. etcd still sends both of a job's entries to every lender.

## Wrong guess

- That the 150 were slow because their lenders were small. With the same 56 MiB each, on all cores, the heaps were full in 2.3 s.

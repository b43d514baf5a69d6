# Reservations, the queue and quotas

**The problem.** Lenders refuse an allocation that does not fit, which is right, but the job that is refused may be three hours old and the job that filled the cluster three minutes.

These options were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| Add up reservations in etcd, and admit a job when the sum fits | A job without a reservation can still take the memory. To stop it, allocations would have to ask etcd, and running jobs must not depend on etcd. |
| The job makes all its slabs at the start | Exact. But a slab's size and stripe depend on the object that it will hold, which is not known yet. |
| **Each lender holds a share for the job** | Chosen. A lender is already the authority on its own room, so races need no new rule, and a hold outlives etcd. |

A hold is one number in the job's account. The job's copies and promises count towards it, and what is left of it is taken off the room that every other job sees. Only repairs ignore holds.
The job's agent asks for the shares before the program starts, all or none, and hands them on at an `exec`, since any script begins with one.

**The queue has no scheduler.** A waiting job is listed under its lease like any other, so one that dies leaves by itself. Each reads the list twice a second, in the order of etcd's revisions, and tries only when
no earlier job is waiting. If two both believe that they are first, the lenders still grant only what fits. There is no backfilling, because jobs do not say how long they will run.

**A quota makes the reservation a limit.** Bounding what an owner's jobs use together would need a shared counter on the path of each allocation. Instead the queue bounds the sum of their reservations, and each job's store
refuses to go beyond its own. The price is that such an owner's jobs must all say `--reserve`.

We first told users to reserve `peak_far_bytes` and a few percent. A Python script that did so under a quota ended in `MemoryError`: over eight runs that figure was 354 or 380 MB, while its slabs came to 382 MB each time.
So `--stats` now has `peak_reserved_bytes`, which is what the limit counts. That script, `pagerank` and `rollup` each finish with exactly that as their limit.

**A job's figures go through etcd,** so that `farside status` need reach no machine that runs jobs. An update every 10 s makes 4 writes a second for 40 jobs.

## Shares by the rule

An eighth and 16 MiB for each share come to more than the rule for sizing allows, so the last of forty jobs waited in a cluster that was sized for them all. Early jobs keep what they hold, so no rule for the late ones can mend that.
A job's shares are a cluster of its own, and the simulator already shows that the rule is enough for one. So we tried shares of just the rule's size.

A new story gives two to four jobs such shares of lenders that have no other room, in half of the seeds beside a greedy job. Each then takes its reservation in arrays of any size and order.

| Shares | Margin | Largest slab | Seeds with a refusal |
|---|---|---|---|
| 256 to 320 MiB | The rule's | 64 MiB, a quarter of a share | 6 of about 750 |
| The same | The rule's | 32, 16 and 8 MiB | 0 of 600 each |
| The same | An eighth and 16 MiB | 64 MiB | 0 of 600 |
| 40 to 256 MiB | The rule's, and 16 MiB | 64 MiB | 0 of 600 |
| The same | An eighth and 16 MiB | 64 MiB | 1 of 600, by 3 units of 64 |
| 40 to 512 MiB | The least that is now accepted | As now | 0 of 3,000 |

The first row was our first design, and it passed its first 60 seeds. The rule counts on slabs that are small beside a lender, and a share is much smaller than its lender.
So a job with large shares makes no slab larger than an eighth of one. That needs the size of its reservation in the store, which had known only that there was one.

| Other option, by reasoning | Against it |
|---|---|
| Call only those shares large that hold eight of the job's usual slabs | No slab would shrink, but 100 GB on 120 lenders would not count |
| Make slabs small only once the cluster is full | The early, large ones would still be in the way |
| The rule's margin for small shares too | They end in remnants of up to 16 MiB, which is more than that margin. Slabs of 2 MiB as a last resort would lower the bound, at one more try for every refusal |
| Put a small reservation on fewer lenders | Each job holds its own room for repair, which is one share. Fewer, larger shares waste more that way |

A hold also gave up a tenth of itself to the cluster's margin, which a large one cannot spare. Lowering that for all holds let a job that outgrew a small one take a unit of that margin, so it depends on the share.

## What a hold does not guarantee

- It is bytes, and slabs are whole. We first held an eighth more, and had two jobs allocate their reservations, in blocks of five sizes, after a third had filled the cluster.
  That worked on 3, 4, 5 and 12 lenders. On 24, shares of 20 MiB could not take a block of 196 MiB, whose smallest slabs have 8 MiB. So each share now has 16 MiB more, and all 25 cases work.
- Placement does not know the shares. A job that takes more than its share from one lender leaves room unused on the others until it ends.
- Promises of different jobs share memory. A promise that cost a lender nothing still counts towards the hold, and freeing it frees nothing.
- A lender that leaves takes the unused part of its share with it.
- If etcd loses its data, the queue forms again in the order in which the jobs register, and the quotas are gone.

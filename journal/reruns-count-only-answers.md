# Reruns count only answers

## The problem

Three rounds of patches to permits and witnesses had each bred new bugs. A test from outside of b145d9d3 found fourteen more: two let a job run beside its rerun, and the others froze a healthy job, ended one, or kept a rerun or a quota waiting for ever.
Nearly all took an absence for evidence. A missing entry meant a dead job, and a gap in the roster a retired witness. The decisions were mixed with sockets and clocks, so only real processes could test them, at 20 s a case.

## The design

| Part | Rule |
|---|---|
| [Witnesses](../crates/cluster/src/reruns/witnesses.rs) | Up to eight lenders, by id, on other hosts. No rack has over half of the votes; its further ones are spare, and only keep claims. They follow the members |
| [The permit](../crates/cluster/src/reruns/permit.rs) | Each yes lasts 10 s from its own question. It needs etcd's, or half of the witnesses'. During a change it needs half of both lists |
| [The fence](../crates/cluster/src/reruns/fence.rs) | It ends a term after the order, and after the no that leaves no half. A no is an answer, a farewell, or the answer of a successor |
| [A lender's book](../crates/lender/src/reruns.rs) | It keeps the rerun's no, the exits that the lender has seen, and the job's latest claim of unseen processes |
| Pleas | A lender that reaches etcd does there what the job would: it writes the entry, and then searches for orders |
| Dormant entries | No command deletes an entry. One without a lease, an account or a port is moved aside for 30 days, and counts only for reruns |
| [The keeper](../crates/cluster/src/directory/keeper.rs) | Every lender remembers every job, and writes back lost entries, later generations, orders, exits and farewells |

## Options

We began from a design on paper, with a small exhaustive model. These are the places where we left it, all by reasoning unless a number is given.

| Question | On paper | Chosen, and why |
|---|---|---|
| Is a witness a host or a lender? | A host. A restarted lender must then read etcd before it vouches, and take over its predecessor's farewell | A lender's id. A restarted one is nobody's witness until the job names it, so it has nothing to remember, and no farewell is ever erased. An old backup could have brought an erased one back, beside a lender that vouches |
| How is a new list confirmed? | By a write that fails once an order exists | By the usual write, and then a search for orders. The lease's writer stays unconditional, and the job had that search already |
| What of a job that is cut off from etcd alone, while all its lenders are replaced? | It stands still: it cannot write its entry. So the first form of `the_next_step_knows…` could not pass | Pleas. We had once rejected a lender's word on etcd, as its watch may be 15 s old. A read that begins after the question has no such fault, and the answer gives its age |
| What of a job that etcd and all lenders have forgotten, and that connects to their successors? | Nothing | Its plea lists it again, so its rerun finds it. That is the first form of `a_job_that_its_rerun_could_not_find…`, which had hung 43 times in 50 |
| Who clears old entries? | A fence | Nobody. A fence would kill a job that is only cut off, and without clearing, every `status` would call every dead machine for 3 s. So the entry moves to a key that only reruns read |
| Does every question carry a plea? | | Only one in a round, until the permit is 5 s old. A slow etcd would otherwise get twelve times each job's reads |
| When does a standstill end a job? | If it awaited far memory, or has lately woken and no lender answers | If it has lately woken or waited, and the lenders that answer lack some of its slabs. A lender on its own machine would have defeated the first rule |

## The simulator

[It](../crates/cluster/tests/reruns/world.rs) runs the four real machines, and models the steps that drive them. Its nine stories have crashes, pauses, one-sided cuts, partitions, late messages, reboots, new pods, retired hosts, unequal racks, replaced and suspended agents, static steps, and an etcd that is down, empty or old.
A seed of the first four takes about 30 ms in a debug build on a busy machine. CI runs 1,000, and the soak 100,000.

- **Writing it** showed two holes before it ran. A lender could write a lost order back before the rerun looked, and so hide a gap in which etcd had said yes: the rerun now notices that the order's lease has changed. And a witness that crashed, and whose successor then left in good order, had nobody to speak for it.
- **Seed 56,537** showed that the cure of the second was not enough: the entry that named the crashed witness was written only after the successor had left. A lender now notes its predecessor's end when it registers.
- **Eleven [planted bugs](../tests/plants/README.md)** are all caught within the first 1,000 seeds; six of them are those of b145d9d3. Two were missed at first, both in changes of witnesses, so a story is aimed at those.

It does not cover quotas, `status`, the stopping of processes, or hosts with several lenders. The keeper is modelled, and more generously than it is.

## What went wrong

The first fix, that any sign of running outranks a stop, took every suspended job without far memory for a running one: lenders report the silence only of jobs that hold something. Two existing tests caught it, after it had been on the main branch for 13 minutes.

A second test from outside found what the simulator lacked: [an operator](bugs/forgotten-job-runs-beside-its-rerun-without-etcd.md), [a keeper that forgets](bugs/restored-backup-blocks-the-rerun-of-an-ended-job.md),
and a demand that [one crash leave no doubt](bugs/one-crashed-lender-blocks-a-rerun-in-unequal-racks.md) of static steps. It also showed [the price](bugs/job-stands-still-after-a-rolling-restart-that-it-has-missed.md) of naming witnesses by their ids.

## What it costs

- A plain job: one write to etcd whenever one of its witnesses leaves or a missing one can be added, and nothing on its data path.
- A lender: one more thread and client of etcd, and a copy of each job's entry.
- A rerun within 3 s of anybody's return to etcd waits for that to settle.
- The rerun of a job that was killed with its helpers waits 17 s even days later. Before, any `status` in between spared it that.
- With racks of seven hosts and one, a job has two voting witnesses, and its rerun needs both.
- The protocol changes.
- The crates `cluster` and `supervisor` were to end smaller, and have grown by about 800 lines: pleas, dormant entries and the keeper are new.

## What is left

- A frozen job that is out of reach, as before.
- The tour `replaced-jobs` passed on seed 802011 and failed on seed 1. There the old job had ended and its memory was free, but the rerun's reservation [found no room](bugs/reservation-waits-for-another-jobs-extra-copies.md) beside a partitioned lender.
- A host is taken to be cut off whole: any lender on it speaks for a witness there.
- After etcd's loss, some lender on its side must remember the job. If etcd loses its data in the moment in which a rerun starts, the job may get one more permit.
- If half of a dead job's witnesses have crashed since, what it told them of static steps is lost. A rerun on another machine then waits while the old machine is up, until `farside cancel --forget`.

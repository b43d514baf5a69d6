# Risks: count lost hosts, not bytes

## The problem

`farside status`, `doctor` and a lender's `/ready` share one judgement of how much data lacks a second copy. Rolling restarts wait for its 0.
[Its first fix](bugs/status-counts-unseen-data-as-safe.md) and five patches had made it safe, by comparing each job's size with the lenders' reports whenever anything looked odd.
Tests from outside then found six ways in which it called safe data at risk, most of them for good. It had seven conditions that nobody could check, between calls to etcd, lenders and agents.

## The design

**The reports show all of a job's slabs, until two hosts that it could have used are lost since the last clean look.** Each slab had two hosts, so one still reports it.
Below that point no size is compared and no agent is called. Beyond it the agent's present size decides. Without the agent, nothing is called safe.

[The judgement](../crates/cluster/src/risks/judgement.rs) puts its questions through a trait, so the commands and [a simulator](../crates/cluster/tests/risks/main.rs) run the same code.

A review had proposed that invariant. Attacking it found four gaps:

| Gap | Answer |
|---|---|
| Which hosts could a job have used? A strike's notice lasts an hour, clocks differ, and revisions begin again with etcd | The job's entry has `unused_lenders`: at first, all that have no lease |
| A running job behind a firewall, after a rack's loss: two hosts, and no agent to ask, for good | The agent makes the comparison itself, and adds those lenders to that list |
| The list of holders dies with etcd if all lenders are away too. The old comparison of sizes had covered that | Agents keep the list as lenders do. A job that has far memory and that no lender knows stays in doubt |
| Lenders that joined during a look were left out, and might have a slab's last copy | They are asked too |

A lender that was lost since the last clean look counts despite the job's word, once the job has no lease: it may have returned, and taken copies from caretakers, while the agent slept.

## Options that lost

| Option | Against it |
|---|---|
| Trust the listed size of a job that holds its lease | It is a second old or more, and a lease outlasts a suspension by ten. A new slab could stand in for a hidden one |
| Wait for the entry's next two writes | Up to 20 s, and an idle job's entry is not written again |
| Lenders strike off by themselves after each repair | It mends crashes in turn, but not two at once |
| Lenders count what each job has freed | A change of protocol, for a sum that is not needed below two hosts |
| Still ask the agent whenever the listed size exceeds the reports | A job that allocates and frees all the time would raise alarms in a healthy cluster |
| List all of a job's lenders in its entry | Kilobytes with each update in a large cluster. The absent ones are mostly none |
| Never count a lender that was struck off | It may be cut off with a job, and take its new slabs. It is left out only if its port refuses, or the job does without it |

## What it assumes

- A lender that was struck off, and takes slabs again, lists itself again before it dies. The old code assumed that too, for one that is restarted.
- A lender that was away from both etcd and a job returns to etcd when it returns to the job.

Doubt that is real stays: beside a suspended or dead job, after two hosts were lost with no clean look between. So it does if two machines that the job has used hang or vanish in turn while it is suspended, until `farside drain --forget`.

## The simulator

A story has 100 steps on two to seven hosts and up to three jobs: crashes, restarts, pauses, cuts, orderly stops, lapsing leases, stale entries, firewalls, suspensions and repairs. In a third of the looks the cluster changes between any two questions.
It asserts that data which is at risk throughout a look is never called safe; that the figure is exact if agents answer, or below two lost hosts; and that it is 0 in the end beside running jobs, even behind firewalls.
It has no epochs, promises or loss of etcd's data; `unseen_data.rs` and the reports' own tests have those. Its lenders and agents are models, but for the agent's comparison.

The first 2,000 seeds passed at once, but the long run found a false all-clear about once in 10,000. The comparison took the larger of two sizes, told before and after the reports, as the old code had.
A slab that is allocated and freed between the two then stands in for a hidden one. Now the order is reports, size, reports, and only a slab in both counts: that one is certainly part of the size.
A lender that returns and dies between the reading of the lists and the call at its port was mended with it.

CI runs 2,000 seeds, and the soak 100,000. [Seven plants](../tests/plants/README.md) show that it can fail: five old false alarms, and two false all-clears.

## What it costs a plain job

One more read of etcd at its start, and a thread of its agent that wakes once a second. After a lender's lease has lapsed, the agent asks all lenders for their reports, at growing intervals, until the job has two copies again.
The program itself takes no part. `status` calls fewer agents than before.

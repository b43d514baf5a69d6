# Repairs and drains without the job

## The problem

A job was the only authority on its slabs, which is why [no consensus is needed](store-fencing-and-repair.md). But schedulers suspend jobs, with all their processes.
A rolling restart of four lenders then [lost a synced heap](bugs/suspended-job-dies-in-a-rolling-restart.md), although only one lender was ever down.
Whoever acts instead cannot know whether the job is suspended, cut off or dead, nor what it has in flight, and the job may wake at any instant.

## Options

These were judged on paper; only the last was built.

| Option | Why not |
|---|---|
| The job's agent directs repairs | It is suspended with the job. |
| A lender takes a lease on the job in etcd, and keeps the routes there | Repairs would stop while etcd is down, which they do not today. A job that wakes would need etcd, and its agent, before its first read. |
| A lender refuses to stop until the job wakes | A crash does not ask, and a suspension can last days. |
| Lenders raise the epoch themselves | Two lenders and the job would draw from one counter, so two different sets of copies could have one epoch. That needs consensus. |
| Clones carry their lineage: which of the job's copies they descend from | Safe, but the epoch says as much. See below. |
| **Freeze, and clone within the epoch** | Chosen. |

## The design

The argument is at the top of [`caretaker/mod.rs`](../crates/lender/src/caretaker/mod.rs). In short: a write completes only when every copy on the route has acknowledged it.
So freezing *one* copy closes its epoch for good, and its clones hold all that has completed. A frozen epoch is in effect a new one, half a step on,
which any number of lenders can enter without agreeing on anything. The job takes the next whole step when it wakes.

Caretakers act only if *no* lender in reach has had a command from the job for two seconds, so they do not work against a job that some lender hears.
Safety does not rest on that. Later they came to [decide for each slab](bugs/job-that-reaches-one-lender-gets-no-repair.md).

What the argument needed beyond that, in the order in which it turned up:

- **A slab's id ends with a withdrawn copy.** A reservation used to keep its id when it gave one copy back. That copy of zeros is in epoch 0, like the good ones, and
  would have passed for one. This was the only case in which lineage said more than the epoch.
- **A `Free` carries the job's floor.** A job repeats its unconfirmed frees in each new session. After a long sleep, one of them could hit a clone that had since come to that lender.
- **A frozen copy serves no read from a later epoch,** for the same reason: a late read could meet a stale clone.
- **Marks.** Two lenders that drain at once would each drop a copy on the strength of the other's.
- **Doomed copies.** The simulator found this one (seed 174 of the first 300). A caretaker saw two replacements; one of them crashed; `status` counted the old copy and showed
  nothing to repair; and a second later the caretaker dropped it. So a copy is first declared doomed, which `status` respects, and dropped on a later round's evidence.
  A first version left doomed copies out of the report, and so hid a slab whose only copy was doomed (seed 1643 of 6,000).
- **A job whose lenders have all been replaced** learns of the new ones from its agent, or from any lender. If its agent is dead it knows neither. It then talks to
  whoever has proved to be at an old lender's address. A first version did so only for a slab without copies, and a job that had no slab yet never recovered.

Caretakers also keep standbys, since each repair uses one up and a draining lender's promises must move. The job gives those back when it wakes, and chooses its own.

The story in `simulator/world/absence.rs` passes 9,000 seeds, with 47,000 crashes and 178,000 drains while the job was away. It catches three [planted bugs](../tests/plants/README.md).

## What it costs

As first built; [a large fleet](lender-caretakers-in-a-fleet.md) changed that. A running job pays nothing. While a job is silent, each lender that holds something of it asks ten lenders a second for their stock, and 200 a second while copies move.
So in a cluster of 120 a crash is noticed within 12 s, or when its lease lapses; a drain, or a change of the members, starts a round within 0.6 s.

## Limits

- Lenders must reach each other. A job can carry a copy between two that do not, and a caretaker cannot.
- A caretaker does not rearrange other slabs to make room, nor take an abandoned job's memory. A repair goes to its standby, and a drain to free room.
  So in a full cluster [some standbys may be missing](bugs/suspended-job-keeps-promises-without-room.md) until the job wakes, and a lender that was sent SIGTERM may wait half of its `--stop-timeout`.
- The grace of a dead job starts anew on a lender that gets a clone. Once any lender has taken the job's memory, its slabs are only moved, and no longer repaired.
- Only the newest copies count. A job that was suspended between the two fences of a change leaves one copy an epoch behind, which is replaced, or [refreshed](bugs/stale-copy-is-never-refreshed.md) if no lender has room.
- A job that wakes with no agent, and finds no lender at any address that it knew, cannot find its data.

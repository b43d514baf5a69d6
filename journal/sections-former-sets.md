# Random updates without a wait for the last batch's stores

**The problem.** `counts[key[i]] += 1` on a table of 340 MiB took 107 ns an update, of which 38 were waits. A gather that stores had one set of records.
Each batch drained it, ran the slice, waited for both copies to acknowledge the drain, and only then asked for its records and waited again.

**The roofline.** An update costs the lenders one random read and two random writes, side by side, and the link about 37 bytes. So the job's own thread is the limit. By `perf`, it spends
about 21 ns in the loop, 11 in the slice, 13 in sorting the stores, 5 in sorting the wants, and 10 in the kernel and checksums: 60 ns with no wait at all, against 11 all-local.

| Option | Verdict |
|---|---|
| Fetch the next batch during this one, as a gather that only loads does | Not built. A store would have to change both halves, and a hash probe's slice would follow stale keys |
| [Keep the former set](../crates/sections/src/gather/hashed/mod.rs): request the new records, drain the old ones while they come, and then overwrite those that both sets have | **Chosen** |
| Have the lenders apply the updates | Not built. Lenders know nothing of types, and a repeated request would add twice |
| Log the updates by range of the table, in far memory, and apply each range locally | Not built. It needs the pass to prove that nothing else reads the table. By estimate it takes 20 ns, and it is the way to the mark of 4x |

**What it gains by itself.** One run each, of the same tuned packages at 1 GiB with 200 MiB local. The machine was crowded: the same run's time varied twofold, so believe the waits.

| | Before | After |
|---|---|---|
| `bincount`: the gather's waits; the whole | 3.7 s; 7.2 s | 0.6 s; 4.7 s |
| A group-by: all waits; the whole | 2.0 s; 9.1 s | 1.6 s; 8.2 s |

On a quiet machine at 4 GiB, `bincount` then took 105 ns an update, or 9.1x. The old code was not timed there, so the gain in time is not confirmed.

**What it costs.** One more probe for each record, 1-2% of a group-by's time, and a second set of about 1.4 MB for each thread. That is made only while pins and buffers have under a third of the budget.

**The check.** With the overwriting taken out, the model test of `sections` fails.

# What each of the planner's rules decides

**Problem.** The planner had 66 tunables, and most of its rules were written for one program, before it [simulated a pager](plan-from-misses.md). Nobody knew which were still needed.

**Method.** A hundred programs of `bench/` were profiled once, at 200 MiB. Each was planned again with one rule off, and the patterns were compared.
A program counts as changed if accesses that make up over 0.2% of its heap accesses got another kind of section. That shows where a rule acts, and not whether it helps. No query engine was among them.

| Rule | Programs changed | The largest change | Outcome |
|---|---|---|---|
| A long copy is a sweep only after 256 KiB | 0 | | Deleted |
| Growing vectors do not spoil their appends | 0 | | Deleted: [the growth log](growth.md) serves those |
| Small sites turn over sooner | 0 | | Deleted |
| Blocks that were filled side by side are random | 1 | 1% of `card_velocity` | Deleted, and put back: `a_walk_of_two_hops_is_foreseen` failed without it, so a hundred programs are not all |
| A second simulated cache, of 1/128 of the heap | 1 | Under 1% of `card_velocity` | Deleted: the pager's faults stand in for its misses, also in [pipelines](plan-engines.md), where that is untested |
| A callee's nest is its own from 1,024 iterations | 1, with 4,096 | 1% of `care_pathways` | It is now a batch |
| A governed loop has 128 accesses for each entry | 0, with 64 | Five programs govern another loop | It is now the brief loop's length |
| A quicksort's pivots follow its sweeps | 21 | 54% of `sort_groups` would go through sectors | Kept |
| A rare access stays with a busier wanderer | 13 | 32% of `arg_sort` | Kept |
| Sparse sweeps are gathered | 11 | 18% of `filter_sort` | Kept |
| A wanderer beside a gather joins it | 11 | 40% of `triangles` | Kept |
| Callees that pick rows share them | 7 | 32% of `arg_sort`, with 3 million faults | Kept |
| A range that is read forwards and then backwards | 6 | 6% of `pagerank` | Kept |
| Scans that return are no sweeps | 4 | 21% of `record_sort` | Kept |
| A wanderer keeps to 16 ranges | 4 | 80% of `triangles`, with 6.6 million faults | Kept |
| Tables that grow in the nest | 2 | 12% of `merge_maps`, with 1.2 million faults | Kept |
| Bursts that jump decide alone | 2 | 21% of `followers` | Kept |

Ten more numbers were the same idea under another name, and now use [the shared scales](../crates/plan/src/scales.rs).

**Wrong guess: that simulated faults could replace the shapes.** With "an access wanders if it does not fault" in place of the tests on its ranges, 23 programs changed.
28% of `ledger_reconcile`'s accesses went to sectors, as a range that moves on faults each time that it moves. And with "a large site that does not fault is used in place", 16% of `tag_index` lost its gather:
it looked served only because an earlier access of the same iteration had taken the fault. So the planner lost a third of its tunables, but hardly any lines.

# Slivers: small lines that all threads share

**Problem.** Private buffers drain at every release, so they cannot serve a loop that takes a lock, calls a growth function or
makes an atomic update for each random access. If its data could not be resident either, it ran on page faults. At 1 GiB with 8%
local, `group_by` and `user_visits` were stopped after 60 s, against 5.4 and 3.0 s all-local. Hash group-bys, per-key vectors and
adjacency lists by `push` are all of this kind.

## The decision

A 2 MiB line can be *shared*: none of it is mapped, and its bytes are at home in 64-byte *slivers*, or else on the lenders. Slivers
are a home and not a buffer, so nothing drains at a release. A fault, a hint, a drain or a free first *recalls* the line. Using
the address itself is thus right at any time, and the pass may send any access through slivers, in any function, with no frame.

| Question | Chosen | Why not the others (reasoned, not built) |
|---|---|---|
| What keeps a sliver in place between its look-up and its use? | Nothing has to. The runtime makes the access: a load copies under a sequence lock, a store under the set's lock, and an atomic is a load and an exchange. | A hazard or an epoch lets a sleeping thread hold up a fault. Restartable sequences need a barrier on all cores for each merge and write-back. |
| What if a signal handler faults while its thread holds a set? | The runtime stands in for every asynchronous handler, and sends the signal again when the lock is gone. | Blocking signals is two system calls a store. A lock that can be stolen cannot tell whether an exchange has happened. |
| Is a sliver fetched before it is written? | No. It has a mask of the bytes that it knows. | A scout cannot foresee a new block, or a vector's second push in a window. |
| What does a fault recall? | The whole line. One that keeps being recalled is left to faults for 100 ms. | By the page, the line's state machine would need states that are both split and shared. |
| How are callees reached? | The planner follows the calls that ran, and the pass rewrites those functions where they are. | Growth functions are in other modules, marked as never to be inlined, or called through pointers. |
| How is a `realloc` inside a callee foreseen? | The scout passes the call's pointers on. If one is, or leads to, a small block, that block is fetched. | A copy that completes later needs an order between its source's write-back and its read. |
| How large? | An eighth of the budget, given back after 25 ms without use. | With Zipf(0.75) keys a cache hits seldom at any size. It is mostly a place to stage. |

The planner chooses slivers only where the stuck sites hold over 6% of the heap, or [3% in a nest that makes calls](generality-thrashers.md); below that they are resident, as before. The plans
of `join`, `rollup`, `pagerank` and `graph_rank` have none.

## What went wrong

- **Every look at a set missed the processor's cache**, for the other cores keep writing to all of them. Scouts, loads and stores spent
  29% of `group_by`'s samples there. Now a scout never looks: it waits a round for each new sliver and remembers its place. And the loop's
  sets are prefetched sixteen iterations at a time. `group_by` at 1 GiB went from 29 to 23 s. What is left is instructions, and a locked one
  for each store.
- **A scout took a compare-and-swap for unknown**, and so saw only the first probe of `linear_join`'s build: 462,000 misses, against 4,900
  once it compares too.
- **A resident arena that the loop itself fills** stayed resident when it had outgrown the budget, because only a new loan checks. `components`
  then spent its time in faults on whole lines.
- **Waiting a round for every new sliver** stopped polars' scout in its first iteration, at a load that it could not suspend. Such
  loads now look for themselves.
- **Slivers and drains fought over lines** in the sections' model. That is why slivers give way after four recalls.

## Results of the first design

Single runs with 8% local, 4 threads on four cores, and 12 lenders on four others. **The machine was busy throughout** (a load of 20 to
65 on 32 virtual cores), so these are rough. The far runs had a real-time priority, as each yield otherwise gave their core away. All outputs that were reached were right.

| Program | `--mb` | All-local | Before | With slivers | What is left |
|---|---|---|---|---|---|
| `group_by` | 1024 | 5.4 s | over 60 s | 23 s | Instructions, and 78,000 misses, probably most in rehashes. |
| `group_by` | 4096 | 23 s | | 93 s, 4.0x | The same. An earlier pair, before the calls were slimmed, grouped in 16 and 96 s. |
| `user_visits` | 1024 | 3.0 s | over 60 s | 19 s | Its sorts make every comparison and move through a call. |
| `user_visits` | 4096 | 11 s | | 62 s, 5.6x | The same. |
| `linear_join` | 1024 | 2.2 s | | 15 s | Relaxed loads that only read would do better in a gather, if they might be buffered. |
| `star_join`'s build | 1024 | 0.8 s | | 2.1 s | |
| `components`' build | 1024 | 16 s | | over 75 s | One thread, bound by instructions. |
| `url_counts` | 1024 | 4.3 s | | over 25 s | It thrashes by faults while it groups; the cause is not known. A rehash also follows links that it stores to, a round trip for each. |
| `polars_join` | 1024 | 2.9 s | | over 25 s | Its pushes are now foreseen. Something later in its group-by thrashes by faults. |

So none of them met the mark of 3x. [The second design](cache-slivers-ring.md) keeps each way's lock and tag beside its bytes.

## Checks

`cache/tests/model.rs` has the line's new states, and `slivers/way/model.rs` one sliver against two copies and a network that
reorders; both plant mistakes. `cache/tests/slivers.rs` races real threads with faults, syncs and frees. `e2e/tests/slivers.rs` adds
signal handlers. A planted recall that drops dirty slivers fails six of those seven races. Half of the fuzzer's random plans for a function use slivers, for a tenth or nine tenths of its accesses.

# The cache as a stack of parts

## The problem

`Cache` was one type with over 130 methods, and its files called one another through it, which hid their cycles from the lint. The shared
cache was among them, and had formal data races. Four rules, each with its own timer, decided how a line is served.

## The split

[The stack](../crates/cache/src/lib.rs) is written down, and each part holds references only to parts below it. Five cycles had to go:

| Cycle | Now |
|---|---|
| A lane knew what each completed request meant to lines, eviction and sectors | A request carries a callback, at the cost of one small allocation |
| Eviction locked the address space in order to end pass-through | The lines have a lock of their own for that, the *layout* |
| Eviction freed returned buffers, and buffers evict | The returned memory belongs to eviction |
| Eviction read page protections, and changing those evicts | `restrictions` is low in the stack, and `protection` at the top |
| Sharing a line may recall it, and a recall empties the shared cache | That crate has two halves: `Sectors` needs only `Lenders`, and `SharedCache` also `Lines` |

Other crates reach the parts as fields of `Cache`. A facade that forwarded every call would have kept the large type.
The split added about 750 lines to 8,836: constructors, imports and the interface.

## The data races

- **A sector's bytes** were copied plainly while another thread could write them. They are now atomic words under a seqlock. Its writer lacked a
  release fence, which costs nothing on x86.
- **The index and the way predictors** were searched by volatile vector loads. Rust has no atomic vector access, so those are now one instruction of inline
  assembly, which stands for four relaxed loads.
- Compiled runahead slices still read a sector's bytes without the seqlock, on purpose: they only guess addresses.

`tests/loom.rs` includes the shipped modules and replaces only their primitives, so the assembly itself is not checked. It fails if either fence,
the release of the valid bits, or a recall's wait for each set is taken out. It does not notice if a store stops checking that its line is shared,
because a recall removes sectors under the same lock.

It is not quite free. Nanoseconds for a hit by one thread, the best of 300 rounds:

| | Load 8 bytes | Load 4 | Load 32 | Store 8 | Store 32 |
|---|---|---|---|---|---|
| Before | 5.4 | 5.5 | 6.7 | 13.4 | 12.7 |
| Words, by shifts alone | 6.5 | 6.4 | 10.6 | 18.2 | 18.0 |
| With a path for aligned words (kept) | 5.7 | 6.4 | 8.1 | 15.6 | 15.2 |

We guessed that the rest of a store's cost was one more pointer to follow under the lock. Removing that pointer changed nothing.

## One policy for a line

[`governor::line`](../crates/governor/src/line.rs) has the test for a hot line, and one back-off that serves both for lines that come straight back and for lines that keep
being recalled. A recalled line used to be left to faults for a fixed 100 ms; it is now 20 ms, doubling to 160.

Two rules are deleted. One kept a gathered object's lines from coming whole, since the gather then planned on them and they pushed each other out; the
back-off ends that too, after a few fetches of each line. The other was an exception to it, for lines whose faults had turned a drain away.

Single runs at `--mb 2048` with 4 threads, before → after the policy. Times on these machines vary by a third or more between runs of one build, so read the counts.

| Program | Local | GB read | Of those by faults | Faults | Misses | Seconds |
|---|---|---|---|---|---|---|
| `merge_join` | 8% | 9.6 → 9.6 | 3.2 → 3.5 | 6,076 → 6,184 | 84 → 82 | 4.1 → 4.3 |
| `group_by` | 8% | 11.8 → 11.6 | 0.1 → 0.1 | 3,254 → 2,704 | 85,249 → 87,997 | 14.4 → 20.4 |
| `ledger_chains` | 8% | 15.9 → 15.5 | 0.1 → 0.3 | 2,153 → 3,547 | 31,630 → 32,963 | 12.7 → 15.6 |
| `url_counts` | 8% | 13.9 → 12.8 | 4.1 → 3.6 | 86,850 → 69,667 | 15,268 → 20,375 | 18.2 → 17.0 |
| `rollup`, untuned | 32% | 72.3 → 72.2 | 72.2 → 72.1 | 104,611 → 102,322 | 0 | 18.6 → 17.9 |
| `rollup` | 8% | 7.5 → 7.4 | 0.2 → 0.2 | 812 → 659 | 14 → 10 | 2.0 → 1.9 |
| `rollup`, mean of four runs | 32% | 6.8 → 6.6 | 0.3 → 0.2 | 452 → 415 | 0 or 1 | 2.5 → 2.6 |
| `join` | 8% | 5.0 → 5.0 | 0 | 178 → 178 | 1,995 → 2,094 | 5.2 → 5.9 |
| `pagerank` | 8% | 12.1 → 11.8 | 0.7 → 0 | 567 → 117 | 360 → 423 | 3.9 → 3.7 |
| `pagerank` | 32% | 11.0 → 11.1 | 0.2 → 0.6 | 172 → 355 | 488 → 501 | 3.6 → 4.0 |

Before the split, `merge_join` took 4.3 s, `group_by` 17.8 s, and `ledger_chains` 16.0 and 17.4 s. On a machine that was losing a third of its time to its host,
`ledger_chains` and untuned `rollup` passed a limit of 40 s both before and after the policy.

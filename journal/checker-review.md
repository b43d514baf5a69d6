# Review of two changes to the checker

A fault test that fails may be changed only if it was wrong, for one as strict, and after a review by someone who wrote
neither. This is the review of "Checker: leave room for two lenders to go, and tell repair from relayed writes" and
"Checker: cut a lender off from the other lenders only".

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| Lenders of 224 MiB, not 160 | Yes, in the three scenarios that do without two lenders. Two Rust jobs hold 512-548 MiB of slabs, four lenders offer 576, and a scratch table that is resized needs up to 32 more. | **No.** Every other scenario gained 40% too, so wasted room could no longer show as a refusal. | 160 MiB again, unless a cluster plays one of the three. |
| `isolated` also cuts the links between lenders | Yes. Through a relay, a job that reaches one lender can put a write on two, and its sync is then honest. | Yes: the judge's rule is unchanged. But the scenario is weak; see below. | Kept. |
| The load is held until a copy is seen | Yes. A relayed write passed for repair, so the second fault could miss the repair. | **Nearly.** Writes began up to 50 ms after the strike, and no longer raced with the start of the copy. Writes in flight at a first fault remain in `kill-during-write-back`. | The strike itself starts the writes. |
| The new fault `apart` | | Stricter: it only adds. | Kept. |

No seed, limit or patience was changed.

`sync-with-one-lender` missed the planted acknowledgement after one copy in six clusters, and in six more once it saved
all else first. [Why](bugs/sync-returns-0-with-one-copy.md) was found later. The simulator catches that plant, and so do the checker's other scenarios, as stale reads.

Holding the load had one more effect. Four times in 2,776 faults a kill was followed by no copying, which the checker
reported. In the case that was examined, the other lenders still held the full 544 MiB of two copies: the dead one had only third
copies. The scenario now kills another lender if `farside status` shows nothing to repair, which happened at least twice in
the next 1,800 faults. **That change has not had its own review.**

Played again at 160 MiB, `kill-during-drain` failed in one cluster of four, in another way: the drain was left with
28 MiB to move, while the four other lenders had about 16 MiB each outside their slack. A slab moves whole, and a drain
may not use the slack. It said so and lost nothing.

The review also showed that the Rust client holds 128 MiB of slabs for a table of 80 and its small objects, and the C client 100.
[Sizing](../docs/jobs/sizing.md) now warns that a small job needs more than the formula says.

"Give the tests' proxies enough descriptors, and never take an error for a death" was read too. It changes no workload or
assertion, and turns an error that passed for a death into a failure, so it is stricter.

## The fault tests from ac36cce to 37b765c

Read by someone who wrote none of them. None was weakened.

| Change | Verdict |
|---|---|
| `a_prefetch_that_a_drain_has_overtaken_is_dropped` | Stricter. 50 rounds are as the 20 were, and 50 more wait for the reply. The assertions are the same. |
| The cache's model lets a line with slivers wait for a recall before it is freed | It excuses only states that are new, and gains a property and two mistakes. It does not show that a recall ends. |
| The sections' model | It gains partitions and aligned read-only gathers, so its seeds now make other loops, and half as many of its read-only gathers are traces. It makes no shared section and no forecast. |
| Two plants moved with their code | The same bugs. |
| The store's faults, the lender's strangers, `e2e`, `fuzz`, `tests/soak` | Additions, and helpers taken out with their sizes and counts unchanged. |
| `patterns.c` expects `shared`, not `tile` | A new plan, and no fault test. |

From there to 2bb1ea9, one change narrowed a test: dd7d5d5 left the races of slivers without a batch that spans two lines.
fea9449 put it back. The rest only add.

# Loops that did not run take their twin's plan

rayon inlines a closure into up to three of its own functions, and which of them runs a given piece of work depends on
who steals what. In join's profile the probe loop ran in two copies, about equally. Nothing promises that a third stays idle on a
larger input, and a probe loop without a plan faults on every row.

- **Plan by source line instead of by instruction.** One line is often several accesses with different patterns, and a
  generic's line is hundreds of unrelated loops. Not built.
- **Profile more than once.** It only improves the odds.
- **Match loops afterwards.** Chosen. A loop that did not run takes the plan of a nest with the same number of loops and 70% of the same
  accesses, where two accesses are the same if their kinds, widths and inlining chains up to the user's line are.

For join at 409 MB this adds 78 accesses to the plan. Most twins turn out to be dead code that ThinLTO left behind, which
costs only compile time. A nest with more than 16 twins is taken to be a generic with unrelated uses, and passes nothing on.

We also built a list of calls to inline, for hot accesses in functions without loops. In the corpus it named only growth paths and
recursive sorts, which inlining would not help, for [the canonical form](driver-canonical-form.md) had taken the rest. It was removed.

# A plan decides whether a forked worker's sync is refused

**Status:** open, without a reproducer here.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Tuned or untuned, and whatever its plan, a program gives the same answers", and "Nothing is refused while there is room" (`docs/reference/promises.md`).

**How it shows.** These are the first 58 requests of the scenario `family`, seed 91723, without its faults. Four processes rewrite parts of 210 MiB, and sync. Untuned, all succeed, and reserve 900 MiB at most. Under random plan 183445 they take 994, and the last sync fails with `ENOMEM`. 2 of 2. So the scenario is right, though the failure is not the loss's doing, as its "promise 10" suggests.

**Who meets it.** Pools of forked workers in a cluster that is nearly full. `tests/bugs/README.md` lists the excess, "without a test yet".

**Cause** (*inferred*, from `journal/narrowing-snapshots.md`). A line that goes to the shared cache counts as changed, so the parent keeps old bytes of what it has only read.

**A fix of the kind.** Keep old bytes only when a sector is written. That journal names two more parts of the excess.

**At 902e5cdf.** Not tried.

# Every check is dynamic

**Problem.** A buffer is right only if nothing else in the loop touches its bytes. In the three core jobs that can hardly ever be
proved. The canonical IR of pagerank's partition loop reloads three array bases and two scalars in every iteration, because its own
stores might alias them; join's probe loop reloads the table's base and length. LLVM's C API offers no alias analysis either.

**Choice.** The pass proves almost nothing. Each access is checked against its own window at run time, every other access that might be
far gets a guard, and the runtime ends a claim when two collide. So the analyses that *choose* sections may guess: they take reloads to be
equal and ignore wrapping. Four things must be exact, and are kept apart for that reason: what an instruction may do
(`analysis/effects.rs`), whether a pointer may be far, constant offsets from one pointer, and the strides that stretches rely on.

What keeps that cheap:

- **The copy is the version that stays untouched.** Then the plan's handles are still those of the loop that is rewritten, and no map from
  originals to clones is carried through the pass.
- **The frame lives in a stack slot that is null while it is left.** Exits and landing pads test it, so neither has to be cloned or
  split. In pagerank's final assembly the tests are gone.
- **Neighbouring accesses share a check.** Join's `(key, row)` push is one 16-byte append. The stores are not merged into a vector: they
  only move next to each other, and take offsets from one pointer.
- **Guards of fixed addresses share one test,** made before the loop: is any of them far at all? The partition loop has five.
- **Without buffers there are no guards,** and one hint for each record.

**Records that are cleared and then set.** Rollup's generators were tiles, and a profile put 3.6 CPU-seconds on zeroing, mapping and unmapping
their lines. Each record is now one append. But a reload of a captured variable sits between the stores, and neither order of its guard and
the append is safe: a guard before is undone by the append's claim, and one after would drain half a record. Staging the record on the
stack has the same problem. So such a load gets no guard, and the nest runs untouched if its fixed address is far.

**What O3 may assume afterwards.** Alias metadata stays: it relates two of the program's accesses, and those meet in a buffer only if they
have one address, or a runtime call lies between them. What goes is the function's `memory(...)`, `captures` and `readonly`, and it
becomes `noinline`, so that what its callers were told stays true from where they stand.

**Wrong guess.** The pass first chose its own nests. The planner groups accesses by nest, so two choices could disagree; the pass now
takes the planner's, and widens one only if it is too short to scout.

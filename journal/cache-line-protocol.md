# One state machine a line, as data

## The problem

Faults, hints, eviction, drains, frees and lock-free readers all meet in one line. Most of the danger is in the
*order* of steps inside one transition (publish the home, move the version, map), because the program's stores and the
sections' look-ups take no lock and run between any two of them.

## The decision

`protocol.rs` is a pure function from a state and an event to the next state and an ordered list of effects. The cache
carries the list out under the line's lock. The model check (`stateright`) runs the same function, one effect a step,
against a program, a device, a section and a network. Its cache is a demon that fires any event allowed, so no policy
has to be modelled, and policies can change without a new proof. It has 301,030 states and takes about 3 s. A second
test plants eleven mistakes, one at a time, and requires a counterexample for each.

`shuttle` or `loom` on the real code would need the kernel's page tables mocked, and could not be exhaustive.

What the model does not cover: more than one line (the budget, lock order), `realloc`, and the code that carries out each
effect. `tests/races.rs` does, with the real kernel and real lenders in 48 MiB.

## Choices that keep it small

- **A line that was never written comes whole.** Only a stored line is split, so there is no per-page record of what the
  lenders have. The first write-back leaves out 64 KiB blocks of zeros, so a sparse object still costs little.
- **A discarded line is `Stale`**, and is written whole before any part of it is. The alternative, a request that zeroes a
  range, would put a round trip in `free`.
- **Page fetches have no state**, only an epoch that they check on arrival. So faults in one line overlap. A waiting
  fault makes the line refuse new drains, or a steady scatter could starve it.
- **A split line is evicted all at once.** One TLB flush then serves all of its clean pages, and its page table goes too,
  which would otherwise split the next huge page moved there.
- **Split to whole goes through absent.** It costs a second fetch of a few pages, and saves a merge.

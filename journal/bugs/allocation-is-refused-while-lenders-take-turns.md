# An allocation that waited for the lenders' restart was refused in the middle of their turns

**Status:** mended.

- **Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).
- **How it showed:** four lenders got SIGTERM together, and each was started again 2 s after its exit. A job asked for 64 MiB within its reservation. It waited, the lenders took turns, and then it got `MemoryError`, two seconds before all were back.
- **Cause:** it waited only while fewer than two hosts were in service *and* a stopping lender still answered. The last old lender's exit ended the second condition, and a second successor the first, although the drains had filled it at once.
- **Fix:** a lender says in each answer whether it has been told to stop; a drain looked the same before, and never ends. An allocation without room [waits](../../crates/store/src/protocol/coordinator/restarts.rs) if two or more such lenders still run or have no successor yet, however many hosts serve.
  It then waits for the last of them, and for two minutes after each one's exit at most.
- **Test:** in the simulator, `an_allocation_waits_for_as_many_turns_of_a_restart_as_it_needs`; on real processes, `tests/bugs/allocation-is-refused-while-lenders-take-turns`.
- **Cost:** if several lenders are stopped for good at once, an allocation that has no room is refused two minutes after the last has left. If one of them had to stay for a last copy, it [waited without end](allocation-waits-for-lenders-that-never-return.md), which is mended too.

| Option | Against it |
|---|---|
| Wait while any one lender is stopping | A rolling restart would hold up every refusal for its whole length. One lender's share is made up for anyway |
| Wait whatever the size | A program that probes for the largest block would hang. So, while two hosts serve, the heap must be one that the whole cluster could hold |

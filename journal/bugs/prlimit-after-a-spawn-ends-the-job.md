# A `prlimit` just after a spawn ended the job

**Status:** mended, except in a job that began under a hard limit.

- **Found by:** an attempt to break [the limits that a script sets](script-cannot-set-its-limits.md).
- **How it showed:** a supervisor spawned a step and limited its addresses a few milliseconds later. The job ended with status 78: "cannot reserve addresses".
- **Cause:** the setter lifts a limit only for a process that has its far addresses. The step had checked its limits, and reserved those last. So a true limit could arrive in between.
- **Fix:** [each side writes and then looks](../../crates/runtime/src/c_library/limits.rs). The step reserves its far addresses first, and then reads its limits. The setter first writes a soft limit that means *undecided*, and then looks for the addresses.
  A step that finds that value or a true limit gives the addresses back, and runs locally under the limit. A setter that finds the addresses lifts the limit.
- **The same elsewhere:** a step that wakes for far memory had no far addresses for a moment either. It now keeps those of its pool until the others are mapped, and the setter looks for both.
- **Test:** `a_supervisors_limit_on_memory_holds_while_its_childs_runtime_starts`. It also checks that each step has the limit, and can map. Seen to fail without the fix.
- **Cost:** two more `prlimit` calls for each step. A setter whose target has no runtime makes two more and reads its mappings again, and meanwhile that target's soft limit limits nothing.
- **What is left,** by reading: in a job that began under a hard limit nothing can be lifted. A lower limit from another process then counts the runtime's addresses, as [one from outside](../../tests/bugs/prlimit-from-outside-starves-a-process/run) does.

| Option, by reasoning | Why not |
|---|---|
| Only reserve first, and run locally if that fails | The setter can look before the reservation and write after the step's check |
| Write the lifted limit first, and let the step notice that | It cannot tell that from a lifted limit which it has inherited |
| Mark the hard limit | Without privilege it could not be raised from the mark to its lifted value |
| The step announces its start by its name, as for an `exec` | A `pgrep` just after any spawn could miss it |

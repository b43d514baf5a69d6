# A plan decides whether a forked worker's sync is refused

**Status:** mended in part. The case is at the edge of its cluster: it passed three runs after the fix, and failed one later, on crowded cores.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Tuned or untuned, and whatever its plan, a program gives the same answers", and "Nothing is refused while there is room" (`docs/reference/promises.md`).

**How it shows.** These are the first 58 requests of the scenario `family`, seed 91723, without its faults. Four processes rewrite parts of 210 MiB, and sync. Untuned, all succeed, and reserve 900 MiB at most. Under random plan 183445 they take 994, and the last sync fails with `ENOMEM`. 2 of 2. So the scenario is right, though the failure is not the loss's doing, as its "promise 10" suggests.

**Who meets it.** Pools of forked workers in a cluster that is nearly full. `tests/bugs/README.md` lists the excess, "without a test yet".

**Causes.** A line that went to the shared cache counted as changed, so the parent kept old bytes of what it had only read. And a shelf of old bytes goes back only with its last line, while one could hold a sixteenth of them.

**Fix.** Beside a snapshot a line is shared *read-only*, and its first store waits for the copy. A shelf holds at most a 64th of the old bytes.

| Build | The job's size at the last request, planned and untuned | The case |
|---|---|---|
| Before | 994 and 900 MiB at most | Fails |
| Read-only sharing | 918 and 858 MiB | Still fails |
| And small shelves | Not measured | Passes, three runs of three |

| Not chosen | Why |
|---|---|
| Share no line that lacks its copy | A tuned parent beside idle workers would do its random reads by page faults |
| Copy when a sector is written back | If there is no room then, the sector can go nowhere, and the job ends |
| Drop the copy at the recall if no sector was written | An idle parent recalls nothing, and a busy one would copy again and again |

**Test.** `old_bytes_are_copied_at_a_sectors_first_store_and_not_at_a_load` in `crates/cache/tests`. The shelves have none of their own.

**Cost.** A store to a sector loads one more flag. A parent that rewrites gigabytes beside a child has a few hundred more slabs.

**What is left.** Its arenas make this tuned program 28 MiB larger from its first request, with or without workers. And buffered stores need their old bytes at once, where an untuned parent's may still be local.

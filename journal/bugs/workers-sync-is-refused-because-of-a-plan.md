# A plan decides whether a forked worker's sync is refused

**Status:** mended. After the first fix the case still failed now and then; see [the last cause](#the-last-cause).

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Tuned or untuned, and whatever its plan, a program gives the same answers", and "Nothing is refused while there is room" (`docs/reference/promises.md`).

**How it shows.** These are the first 58 requests of the scenario `family`, seed 91723, without its faults. Four processes rewrite parts of 210 MiB, and sync. Untuned, all succeed, and reserve 900 MiB at most. Under random plan 183445 they take 994, and the last sync fails with `ENOMEM`. 2 of 2. So the scenario is right, though the failure is not the loss's doing, as its "promise 10" suggests.

**Who meets it.** Pools of forked workers in a cluster that is nearly full. `tests/bugs/worker-keeps-what-it-has-freed` shows a part of the excess.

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

## The last cause

The case then failed in 6 of 56 runs on crowded cores. Its cluster holds 874 MiB, and the job ended with 870, or would have with 876 to 896 if its workers had adopted a line or two more.
Each refusal was for 42 or 48 MiB, by a worker that had 6 or 7 MiB of pages of its own. A sync copied such pages in aligned pieces of 64 KiB, so 2,000 scattered stores took room for nearly all of their table.

**Fix.** Sparse pieces of one line are packed together. The job now ends with 796 to 818 MiB, in twelve runs of twelve.

**Wrong guesses.** That the 48 MiB, which never varied, were the quarter of the budget that a child inherits. And that a refused sync should adopt the lines that it keeps: a trace showed at most one full line among them.

**Test.** `a_childs_sync_needs_room_only_for_the_scattered_pages_that_it_has_written`, whose program asked for 96 MiB before; and one in `sync/pieces.rs`.

**Cost.** A new page among sparse ones can move the later ones of its line, which are then sent again. Full pieces stay in place, and sparse ones are sent in fewer bytes.

**What is left.** Arenas make this tuned program 28 MiB larger from its first request, with or without workers. And buffered stores need their old bytes at once, where an untuned parent's may still be local.

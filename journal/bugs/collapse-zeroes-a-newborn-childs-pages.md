# The kernel could fill a newborn child's evicted pages with zeros

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with `MADV_COLLAPSE` standing in for khugepaged, and the guardian paused, a child found 12,882 pages zeroed.
- **Cause:** only a registered userfaultfd keeps a collapse from filling missing pages, and a child has none until the guardian answers.
- **Fix:** a child's first act is `MADV_NOHUGEPAGE`, which its own children inherit, and which the program cannot undo there. It then drops whatever was filled before, and that is fetched as usual.
- **Test:** `workers.rs`, `the_kernel_fills_no_page_of_a_newborn_childs…`.
- **Cost:** inherited memory gets no new huge pages until it is adopted.
- **Not chosen:** forbidding huge pages in the parent during each fork. Another thread's next program would inherit that.

## Lines that could not be checked

- **How it showed:** a collapse before that first act was missed without `/proc`, which includes every job that is not dumpable, or if another thread had the line locked at the fork.
  A test whose children collapse their own lines, beside four threads that fault, kept zeros in 15 of 15 children without `/proc`, and in 9 of 15 with it.
- **Fix:** without `/proc` the child asks `mincore`, which does for pages that have only just been filled. A line that was locked, and is all there, is dropped if the snapshot has all of it.
  If it was split, has dirty pages and is now a huge page with zeros wherever it lists none, its zeros cannot be told from the program's bytes. It is then premature, so the job ends with 78 if the child touches it.
- **Options,** on paper:

  | Option | Why not |
  |---|---|
  | Call every locked line premature | A thread that maps a page waits for the fork, with its line locked. So sound jobs would end all the time |
  | Trust the locked line's list of pages | A page is listed just before it is mapped, and that is the very moment at which its thread waits |
  | `MADV_NOHUGEPAGE` on each split line before the fork | Each is then a mapping of its own, and more lines are split during the fork |
  | `PR_SET_THP_DISABLE` during the fork | The moves of pages take that switch for a sign that no pages have been joined |

- **Test:** `crates/cache/tests/newborn_child.rs`, with the numbers above.
- **What is left, by reading:** a child without `/proc` takes a locked line for collapsed if that had all its pages, and was just about to drop clean ones that hold only zeros. That can end a sound job with 78.

## Attempts to break it

- **How it showed:** with four threads that write every page of each line in turn, 1 of 300 children of `newborn_child.rs` failed, in a single run.
- **Cause:** if the run on its way was the line's last missing one, the record listed every page. So no unlisted page could give the collapse away.
- **Fix:** before a record lists its line as complete, it names the last byte of that run that is not zero. The kernel copies pages in ascending order, so if that
  byte is there, all that matter are. If it is zero and the line is a huge page, the line is premature.
- **Test:** `crates/cache/tests/fork_during_last_copy.rs` replaces `ioctl`, and forks just before each copy that completes a line. Without the fix every child keeps zeros.
- **What failed:** the first candidate named the byte just *after* it had listed the pages, which left a gap of a few instructions. Its test, those 300 children, took 31 s and passed without the fix.
  So did a test that wrote every page: a line that is all dirty forbids huge pages itself.
- **What is left:** if the program zeroes that very byte between the copy and the fork, a child without `/proc` takes the line for collapsed. That ends the job with 78 if the child touches the line.

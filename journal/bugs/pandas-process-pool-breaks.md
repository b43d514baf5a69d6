# A pool of forked workers broke when their parent changed its heap

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a pandas job died of `BrokenProcessPool`, although its workers got their data as arguments.
- **Cause:** the interpreter's own objects are far, and a child was ended at any line that the job had written back since the
  fork. The rule: a child keeps its snapshot for as long as the job lives.
- **Fix:** before a line changes on the lenders, the job copies it to a new place there, which has two copies like any other ([the
  design](../runtime-fork.md)). If there is no room for 10 s, the whole job ends with status 78. An allocation that finds the room
  taken by such copies waits as long.
- **Test:** `child_keeps_what_its_parent_changes_in_any_way`, `a_tuned_parent_changes_nothing_that_its_children_see` and others in
  `tests/e2e/tests/processes/forks.rs`; seen to fail without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer ran both kinds of pool over a pandas frame that the parent overwrote, also under
  jemalloc, mimalloc and tcmalloc and with a lender killed; and CPython 3.11's 380 tests of `multiprocessing` with `fork`, with the
  heap far. Nothing differed from local runs.

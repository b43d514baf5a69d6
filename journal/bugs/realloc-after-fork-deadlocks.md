# A `realloc` after a `fork` waited for ever for its own lock

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** without huge pages, a job that had forked stopped for good in a `realloc` that moved a large block.
- **Cause:** a line that was first touched while pass-through ended, or that had a protected page, was left with pages missing.
  After a fork its pages would not move and were copied; the copy faulted, and the fault needed the line that was locked. The
  rule: a line that is mapped whole has no missing page, and nobody touches a missing page under a line's lock.
- **Fix:** once faults are intercepted, the gaps of every touched line are filled. `relocate` fills any that have appeared since,
  as the other copies of a locked line already did.
- **Test:** `crates/cache/tests/missing_pages.rs`; seen to fail without either half of the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer wrote to scattered pages of a block and grew and shrank it by `realloc` beside a
  living child, twelve times over, also under three other allocators; and forked 1,200 brief children. Found nothing.

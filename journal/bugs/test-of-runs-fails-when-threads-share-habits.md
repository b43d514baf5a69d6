# `a_line_moves_by_the_run` failed now and then

**Status:** mended. The fault was the test's.

- **Found by:** a run of the cache's tests on a busy machine. It failed once, and then passed 24 times.
- **How it showed:** a line that a new thread had used at random did not come back whole.
- **Cause:** the stage counted on a new thread having no habits. But threads whose ids differ by a multiple of 256 share theirs, and an earlier stage had read on. On a busy machine that is one run in 256.
  The ids of the failed run were not kept. The stage fails in the same way, at once, when it is run on the first thread.
- **Fix:** the stage comes first, when no thread has habits. It asserts what it did before.

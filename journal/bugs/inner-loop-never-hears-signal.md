# A signal's handler never ran during a counted inner loop of a tuned nest

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a search with a time limit spun for ever, and only `SIGKILL` ended it.
- **Cause:** signals wait for a poll, and an inner loop had none if it had no checks, or was short in the profile. The rule: while
  a nest holds its frame, the work between polls is bounded by construction. A call of a pure function with a long loop broke it
  too, and so did a huge `memcpy`.
- **Fix:** every inner loop polls, except a counted sweep without checks, which can then still be vectorised. Its count is tested
  on entry, and above 65,536 the nest leaves its frame meanwhile. So it does around a copy, fill or comparison of over 1 MiB. A
  call keeps the frame only if its callee is known to have no loop. One call of the C library on a string, such as `strlen`, still
  runs to its end first.
- **Test:** `a_handler_runs_during_an_endless_inner_loop_or_call` in `tests/e2e/tests/tuning/rewrites.rs`, whose three ways were each
  seen to hang without the fix; and the snapshot `polls.ll`.
- **Cost:** a branch in each iteration of short inner loops. A pure function that has a loop and is not inlined now counts as an
  opaque call, so a nest that calls it often does without buffers. For the core jobs, see [the wrong
  plan](inner-loop-crawls-unseen-by-governor.md).
- **Attempts to break it:** a second engineer tried seven kinds of long inner work: a count up, a count down, a 128-bit count,
  three short loops within each other, a pure recursion, a loop in assembly, and a cycle with two ways in. [The last broke
  it](tangled-cycle-never-hears-signal.md), and is mended.

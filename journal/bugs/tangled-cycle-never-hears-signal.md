# A cycle with two ways in ran without a poll

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a tuned loop held a cycle that a `goto` enters in its middle. A signal's handler never ran while that went
  round. In another such program the rewrite did not verify, and the function was left as it was.
- **Cause:** such a cycle is no natural loop, so the loop around it passed for an innermost one and got a quick copy, which has
  no poll. The rule: [the work between polls is bounded](inner-loop-never-hears-signal.md).
- **Fix:** a loop runs in strips only if an iteration passes no block twice.
- **Test:** the way `tangled` of `a_handler_runs_during_an_endless_inner_loop_or_call` in `tests/e2e/tests/tuning/rewrites.rs`; its
  program was seen to hang without the fix.
- **Cost:** such a loop checks each access. Not measured.
- **Attempts to break it:** a second engineer tried Duff's device, a cycle with three ways in, one inside an inner loop, one in a `const`
  callee, and a recursion that never ends, in the planned and the general version; the handler ran each time.

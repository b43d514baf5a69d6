# `status` took 3 s for each suspended job that no lender knew

**Status:** mended.

- **Found by:** a test from outside, aimed at an earlier fix.
- **How it showed:** after a rolling restart beside twelve such jobs it took over 30 s.
- **Cause:** [their agents](suspended-script-vanishes.md) were called in turn.
- **Fix:** they are called together.
- **Test:** `the_agents_of_several_such_scripts…` in `reruns.rs`.
- **Cost:** a listing still takes 3 s while there is any such job.

# Chromium crashed in a job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `chromium-headless-shell` ended with status 133, and plotly's `to_image` raised "Check failed: IsSingleThreaded".
- **Cause:** its zygote counts the links of `/proc/self/task`, and found the runtime's threads.
- **Fix:** those are [left out of the count](rust-program-loses-its-time-zone.md). A [dormant step](../dormant-steps.md) alone did not cure it, as Chromium reserves gigabytes at once, and so has our threads early.
  It now prints its page both as a step and as the first process, with `--no-sandbox`.
- **Test:** `a_process_that_counts_its_threads_finds_only_its_own` in `tests/e2e/tests/processes/steps.rs`; seen to fail without the fix.
- **Cost:** see that page.

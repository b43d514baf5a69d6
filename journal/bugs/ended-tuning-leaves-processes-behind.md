# An ended `farside tune --packages` left a script stopped, or builds running

**Status:** mended. It was in no release.

- **Found by:** reading the sampler and the builds, and then signalling the tuner.
- **How it showed:** after SIGKILL during a sample, the user's script stayed stopped for ever. After SIGTERM during a build, the build went on, and kept the cache's lock.
- **Cause:** only the tuner sent SIGCONT, and nothing passed its end on to a build's processes.
- **Fix:** [a shell outlives the tuner](../../crates/driver/src/packages/survivor.rs), and acts when its pipe closes. One wakes the process that was being sampled. Another leads each build's process group, and kills it.
  A signal handler would miss SIGKILL, and `PR_SET_PDEATHSIG` a child's children.
- **Tests:** `a_tuning_that_is_killed_leaves_no_process_stopped` and `a_tuning_that_is_ended_leaves_no_build_running`. Without the fix both were still waiting after 50 s, with the script stopped and the build alive.
- **Cost:** Ctrl-Z no longer suspends the builds, as they are outside the terminal's group.

# Under a hard limit, a tuned job had half the threads of an untuned one

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** under `ulimit -v 8000000` the untuned build got 131 threads, and the tuned one 74.
- **Cause:** a tuned program's stacks are larger, by up to a sixteenth of the limit in all. But under a hard limit the program has [only an eighth](hard-limit-leaves-threads-and-files-an-eighth.md).
- **Fix:** they grow by [a sixteenth of that eighth](../../crates/runtime/src/threads/stacks/mod.rs).
- **Test:** `a_tuned_job_keeps_most_of_its_threads_under_a_hard_limit`; seen to fail without the fix.
- **Cost:** under a hard limit, a tuned recursion turns to its plain copies sooner.

# A container's first process was shown a child that `kill` then denied

**Status:** mended.

- **Found by:** a test from outside, of the [fix that hides the helpers](ending-its-children-ends-a-job-in-a-container.md), which caused it.
- **How it showed:** a script read `/proc/self/task/1/children` and sent each `SIGKILL`. It died of `ProcessLookupError`, which a stock one can never get for a child that it has not reaped.
- **Cause:** that file names the go-between, and the runtime answered `ESRCH` for every hidden helper.
- **Fix:** such a `kill` [succeeds and sends nothing](../../crates/runtime/src/system_calls/helpers.rs), as it seems to for the signals that helpers block. Filtering the file instead would need a stand-in for each way of opening it.
  The same test found that `kill -0 -1` succeeded when only helpers were left, so that a loop on it could not end. In such a container every signal to all processes now leaves them out.
- **Test:** `a_containers_first_process_may_signal_every_child_that_it_is_shown`; seen to fail without the fix.
- **Cost:** there, a signal to all processes lists `/proc`.
- **What is left:** the file still names the go-between, so a script that waits for each listed child to go waits in vain.

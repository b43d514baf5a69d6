# A cancelled pipeline published a partial result

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** in about one cancellation of three, a consumer took its feed's death for the end of its input, and wrote a total that the rerun then trusted.
- **Cause:** the agent signalled running processes one by one.
- **Fix:** it stops them all, parents first, signals them, and continues them, children first. A caller such as `su` stops with its child, so the first process is not stopped, and gets its signal before any other can end.
  If that leads a process group which is all the job's, the group gets one signal instead: a leader's death brings `SIGHUP` on a group with stopped members. If the group has strangers, the leader is stopped too.
- **Test:** `no_process_of_a_cancelled_job…` in `reruns.rs`. Seen to fail without the fix.
- **Cost:** up to half a second if a process cannot stop. By reading, a step in a group of its own, as under `timeout`, can get `SIGHUP` beside `SIGTERM` if the first process dies before that step is continued.

# A job that has missed a rolling restart stands still in the next outage of etcd

**Status:** open. It came with [the new permits](../reruns-count-only-answers.md).

- **Found by:** a test from outside.
- **How it shows:** the lenders are restarted in turn while the job is cut off from etcd, or its agent is stopped. If etcd goes down before that is over, the job stands still until etcd returns. Nothing is lost. b145d9d3 ran on.
- **Cause:** a witness is a lender's id, so a restart ends it. The agent names new ones only from its own watch of etcd.
- **Fix:** none has been tried. A job that is only cut off could take the members from the lenders that answer its pleas, and confirm the change by a plea. For a stopped agent, a lender would have to inherit its predecessor's part.
- **Test:** `tests/bugs/missed-restarts-stop-a-job-without-etcd`, which is expected to fail.

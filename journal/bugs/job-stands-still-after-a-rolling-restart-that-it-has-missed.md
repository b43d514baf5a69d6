# A job that has missed a rolling restart stands still in the next outage of etcd

**Status:** mended for a job that is cut off from etcd, and open for one whose agent is stopped. It came with [the new permits](../reruns-count-only-answers.md).

- **Found by:** a test from outside.
- **How it shows:** the lenders are restarted in turn while the job is cut off from etcd, or its agent is stopped. If etcd goes down before that is over, the job stands still until etcd returns. Nothing is lost. b145d9d3 ran on.
- **Cause:** a witness is a lender's id, so a restart ends it. The agent named new ones only from its own watch of etcd.
- **Fix:** an agent that hears etcd only through its pleas picks new witnesses among the lenders that have just answered it. A plea confirms the change, as its own write would, so the invariant is the same.
  It never goes below three, or the number that it has, lest a partition leave it only its own side. Demanding as many as before failed in the simulator: a round asks only four strangers, so eight seldom answer in time.
- **Test:** `a_job_that_was_cut_off_from_etcd_during_a_rolling_restart_runs_through_its_outage` in the simulator, and `a_job_that_is_cut_off_from_etcd_names_new_witnesses_through_the_lenders`.
- **Cost:** none while the job reaches etcd.

## What is left

An agent that was stopped throughout has made no plea. `tests/bugs/missed-restarts-stop-a-job-without-etcd` shows that, and is expected to fail. These cures were weighed, by reasoning only:

| Option | Against it |
|---|---|
| The job takes a successor's yes for its predecessor's | A rerun needs only the predecessors' farewells. The job cannot tell an outage from a partition behind which that rerun has started |
| That, and the rerun needs each successor's no too | It must then know of every successor, and a gap in the roster would be evidence again. This is the design that [was turned down](../reruns-count-only-answers.md#options) |
| The gatekeeper names witnesses meanwhile | The terms would have two writers. And a suspended job's gatekeeper may be stopped too |

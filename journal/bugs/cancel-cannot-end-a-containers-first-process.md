# `farside cancel` could not end a container's first process

**Status:** mended.

- **How it showed:** the job said that it was cancelled, and ran on. Where a wrapper came first, the job did end, but `cancel` failed and the
  memory stayed.
- **Found by:** a tester of the operator's tools.
- **Cause:** the kernel drops even SIGKILL for that process if it comes from inside the container, where the agent is. And an agent that dies
  with its container reports no exit.
- **Fix:** after the grace the agent also tells the runtime to end the job, with status 137. A job that still waits is refused, with 78. The
  agent confirms the order in etcd before it signals; once that order's grace is over and the job has no lease, `cancel` posts the exit itself.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `the_first_process_of_a_container_is_cancelled_while_it_waits_or_runs` and
  `a_cancelled_job_is_gone_although_its_agent_dies_with_the_container`; both seen to fail without the fix.
- **Cost:** in a container, `cancel` may take the whole grace.
- **Mended later:** a first process that has become another `farside run` no longer hears its first agent. That one now finds the inner job by its mark, and passes the order on
  (`and_by_the_name_of_its_outer_job…`).
- **Attempts to break it:** a second engineer cancelled first processes that sleep, handle SIGTERM, or call `exec` in a loop, and found the nested job.
  A tester's notes: First processes that sleep, handle SIGTERM, or `exec` in a loop were ended. One with a full pipe as its standard error was not at 7d2fd86, but is at
  efdd73c. One that has done `exec farside run` again is not, by its outer name (cancel-misses-a-nested-job-in-a-container).

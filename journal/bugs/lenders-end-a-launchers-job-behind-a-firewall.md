# Lenders announced the exit of a job that still ran

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a launcher in a container left a background step, and its agent's port was hidden. The job left the list, and published after its rerun.
- **Cause:** the child of a container's first process says goodbye whatever it leaves, and one unanswered call then passed for the agent's death.
- **Fix:** the lenders wait for the job's lease to lapse too, unless it was the container's first process itself. An agent that is both hidden and cut off from etcd is still taken for dead.
- **Test:** `lenders_do_not_announce_the_exit_of_a_job_that_holds_its_lease…`.
- **Cost:** a job that ends with its container, under an init process, stays listed for up to 10 s more, and its rerun waits so long. Its memory is free at once.

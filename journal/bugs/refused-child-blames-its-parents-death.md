# A child that its parent could not admit said that the parent had died

**Status:** mended.

- **Found by:** `no_child_is_left_waiting_when_the_job_cannot_keep_its_files`, in a full run of the tests.
- **How it showed:** the job ended with the right status, but with a false reason.
- **Cause:** since [dfc5319b](child-vanishes-at-the-fork.md) a child whose connection closes ends the job. A server that could not keep a connection closed it first, and left the job's end to another thread. The two raced.
- **Fix:** the server holds the connection open until it has recorded its reason.
- **What was weighed:** a child that waits a while for its parent's word lets a pipeline finish without it. A server that leaks such connections runs out of descriptors, and one that hears no more births can block a `fork`.
- **Test:** the same, unchanged. With eight at once, it failed 27 times of 40 without the fix, and never in 40 with it.
- **Cost:** two system calls for each fork.

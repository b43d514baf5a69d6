# A job in a container kept its far memory for an hour after a normal exit

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the next job was refused, and `farside status` listed no job.
- **Cause:** only the agent reported the exit, and the kernel kills it with the container's first process. A job's end must not depend on another process outliving it.
- **Fix:** as its last act, after stdio has been flushed, the job sends `Goodbye` to its lenders. Each reclaims once the job's connections have closed, and
  posts the exit for the others. A closed connection alone still proves nothing, as a firewall can cause that. So a job that is *killed* together with its agent
  waits for `--job-grace`; it is listed as `silent` meanwhile, and `farside cancel --forget` frees it.
- **Test:** `leases.rs`, `a_job_that_outlives_its_agent…`, with and without etcd; seen to fail without the fix.
- **Cost:** a new command on the wire. An exit waits for one round trip, or for a second if a lender has just fallen silent.
- **Attempts to break it:** A second engineer tried only the goodbye: `exit` beside faulting threads, on a far fiber and on a far
  signal stack, and with far buffers, a cookie stream and a `fork` left to the exit handlers. Status and output were as on local
  memory.
  A third ended a job in a PID namespace in eight ways, also with a lender paused or cut off, and without etcd: the memory came back. After `abort` it stays, as
  said above. No goodbye came early after a failed `exec`, a child's exit, or in exit handlers, with all connections cut meanwhile.

# A job that is killed together with its agent keeps its memory for the grace

**Status:** open. No safe fix is possible.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** after `docker kill`, the lenders kept the job's memory for `--job-grace`, an hour.
  So it is if a container ends under a forked child that has synced, or whose snapshot [the machine has no room for](orphans-heap-outstays-its-orphan.md).
- **Cause:** nothing of the job is left to say that it has ended. Its kernel closes or resets its connections, and its lease lapses.
- **Why that is no proof:** let a living job reach the cluster through a proxy, such as a container's port forwarder or a service mesh, and let that proxy be restarted slowly. Its kernel closes
  or resets every connection, to the lenders and to etcd, and the lease lapses. Lenders and etcd receive the very same packets as after the kill, and then nothing, in both cases.
  A job that is suspended meanwhile does not even try again. So whatever frees the killed job's memory after some time destroys the living job's after that time, against the promise that a
  job which is cut off keeps its memory for the grace.
- **Weighed, on paper:** telling a close from a reset (a proxy sends either); calling the job back (a dead container and a firewall both refuse, or both are silent); freeing only when room is short
  (one job's allocation would end another); a witness outside the container (a job cannot start one, and from inside another container nobody can see that a process is gone).
- **What there is:** the job is listed as `silent`, `farside cancel --forget` frees it at once, and `--job-grace` sets the time.
- **Test:** `tests/bugs/killed-container-keeps-its-memory`, an expected failure.
- **Cost:** none; nothing was changed.

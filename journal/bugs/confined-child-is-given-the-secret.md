# A child that gave up its rights held the cluster's key

**Status:** mended.

- **Found by:** a test from outside; the step and the keys of TLS by reading.
- **How it showed:** a forked child found the key in its memory if it had started a thread before its `setuid`, or had entered a Landlock sandbox and grew later. So did any step of a script. Every forked child had the keys of its parent's connections.
- **Cause:** each process with a runtime got the cluster's secret. No check at that moment can know what rights it gives up later.
- **Fix:** a child gets only [a key for its own heap](../../crates/wire/src/secret.rs), which lenders derive from the secret and the heap's id. It opens no other heap and no other role, and signs nothing in etcd. Under TLS the caller names the heap first.
  All that a caller allocates in TLS's handshake lies in [a shard that the kernel wipes at a fork](../../crates/runtime/src/state/local_heap.rs).
- **Rejected:** keeping confined children local, which needs a detector for each way to confine; and one key for all children's tunnels, with which a child could read others' traffic.
- **Test:** `tests/e2e/tests/processes/confined.rs`, seen to fail without the fix; `a_heaps_key_opens_that_heap_and_nothing_else` in `crates/wire`.
- **Cost:** the protocol changes. A heap's number is never used twice, so after eight million child processes a job's further ones are local.
- **Keys that TLS renews** [go to that shard too](../transport-tls.md#renewed-keys).

## The first process

- **How it showed,** by reading: the first process kept the cluster's key when it changed its user, and was sent it anew at each `exec`.
- **Fix:** it never gets it. It calls the lenders in no other role than a child does, so it too has only its heap's key.
- **Not chosen:** swapping the key at `setuid`. That misses a bare system call, Landlock and the next `exec`, and changes a key under handshakes that are under way.
- **Test:** `no_process_of_a_job_has_the_clusters_key` in `confined.rs`. Its earlier form asserted that the first process had the key.

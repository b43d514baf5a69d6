# The manifests and guides did not fit etcd and Kubernetes

**Status:** mended.

Found by reading, beside those programs' own documents; the first by a test from outside. The tests are in `tests/e2e/tests/cluster/deployment.rs`.

| How it showed | Fix | Test |
|---|---|---|
| A killed pod [keeps its memory](killed-container-keeps-its-memory.md), so its retry needed room for two heaps. So did a retry under Slurm | `job.yaml` and the batch script pass `--replaces`. A retry after a kill starts about 17 s later | `the_retry_of_a_killed_pod_needs_no_room_for_two_heaps` |
| The guide deleted etcd's data, and then ran `etcdctl snapshot restore`, which 3.6 lacks | It uses `etcdutl` where that is installed, and replaces the data only after a restore has succeeded | `the_guide_backs_etcd_up_and_restores_it`, on etcd 3.4 only |
| An `authority.pem` without a last newline hid the authority that the guide appended | The guide adds a newline | `the_guide_changes_the_certificates` |
| `podFailurePolicy` implies `podReplacementPolicy: Failed`, so a dead node's job was not retried | It is gone, as `--replaces` makes an early retry safe. Statuses 71 and 78 are now retried too | None: it needs a real cluster |
| `kubectl drain` leaves lenders running, and an eviction ignores their grace period | The guide takes the node's label off first, and names the priority class | Likewise |
| `lenders.yaml` gave no rack | It has the lines for the node's zone. They are off, as a node without that label would give an empty name | Likewise |

# A job's core dump held the keys of its TLS connections

- **Found** by reading the job's local allocator, while the records were rewritten.
- **Showed** as AES key schedules in the mappings that the kernel writes to a core. With the core and a recording of the network, a reader could have opened the far heap, which the core itself lacks.
- **Cause.** The keys have a shard of their own, which forked children find wiped. But every shard asked for `MADV_DODUMP` as it grew, that one too. The cluster's secret was left out already.
- **Fix.** The keys' shard stays `MADV_DONTDUMP`. A thread's registers, and the stack of a handshake that is under way, are still dumped.
- **Test.** `neither_a_forked_child_nor_a_core_dump_has_a_key_of_a_jobs_connections` searches the mappings that lack the flag `dd`. It failed before the fix.
- **Cost.** One system call fewer each time that shard grows.

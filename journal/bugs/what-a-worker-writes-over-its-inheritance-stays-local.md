# What a forked worker wrote over its inheritance, or added to its parent's break, stayed local

**Status:** mended.

- **Found by:** a test from outside, and reading.
- **How it showed:** in a budget of 128 MiB, a worker that filled 512 MiB by `sbrk` or tcmalloc was 517 MiB resident. Under jemalloc it got all of that although the cluster was full.
- **Cause:** a worker's cache had only the addresses that its parent had never used, and growth elsewhere was not counted.
- **Fix:** [the worker adopts those lines](../workers-adopt-inherited-lines.md).
- **Test:** `pools.rs`: the four that run `overwrites.c`, and `a_full_cluster_refuses_a_childs_break`.
- **Cost:** such memory now takes room on the lenders, for each worker.

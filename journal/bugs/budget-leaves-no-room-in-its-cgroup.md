# A budget could take all of its cgroup's limit

**Status:** mended.

- **Found by:** reading the kernel's guide to cgroup v2.
- **Cause:** `--local-memory` was accepted up to `memory.max`, which is also charged for the agent, the gatekeeper, the guardian and the kernel's memory. Such a job would be killed once its heap had grown.
- **Fix:** a budget within the limit is lowered to what `auto` would take of that, but to no less than half of it. The job says so.
- **Test:** `a_budget_of_all_that_the_machine_has…` in `footprint.rs`, seen to fail without the fix. It fakes `/proc/meminfo`; no cgroup's kill was seen.
- **Not chosen:** refusing it. The guide's script for Slurm gave 98% less 128 MiB, and would have ended with 78. So would 128 MiB in a container of 256.

# No job started under a hard `ulimit -v`

**Status:** mended, from 2 GiB up.

- **Found by:** reading the limits.
- **How it showed:** status 78 and "cannot reserve addresses", under Slurm's `VSizeFactor`, Grid Engine's `h_vmem`, or any hard `ulimit -v` or `-d`.
- **Cause:** each process reserved 16.6 TiB, and a hard limit cannot be raised.
- **Fix:** it [reserves only what the limit allows](../a-hard-limit-on-addresses.md).
- **Tests:** those of `tests/e2e/tests/processes/hard_limits.rs`; seen to fail without the fix.
- **Cost:** a job without such a limit makes two more system calls at each program's start, and one more load when it frees a block that is not far.
- **What is left:** a heap can have only a third to two thirds of the limit, where a stock one has nearly all. A limit that is [set from outside](../../tests/bugs/prlimit-from-outside-starves-a-process/run) once the addresses are reserved still starves a process.

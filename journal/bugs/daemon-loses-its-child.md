# The child of `daemon` died without a word, and the job ended with status 0

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a program with a far heap called `daemon`, and nothing that followed was done.
- **Cause:** glibc's `daemon` ends the parent by its private `_exit`. The rule: a job that ends by itself first
  [parts from its children](../runtime-fork.md). We know of no other function of glibc's that ends a process so, but for fatal errors.
- **Fix:** `daemon` has [a stand-in](../../crates/runtime/src/process.rs).
- **Test:** `forks.rs`: `a_child_that_outlives_the_job_keeps_its_snapshot`, case `child_of_daemon`; seen to fail without the fix.
- **Cost:** the parent waits for the child as at any exit; not measured.
- **Attempts to break it:** a second engineer tried ten chains of `daemon`, forks whose parent exits, writes and sleeps; found
  nothing. `farside playground` ends a daemon when its command ends, also a stock one.

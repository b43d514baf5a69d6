# With `--metrics`, a rerun never replaced a living job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** each rerun on the same machine ended with 75, "Address already in use".
- **Cause:** the port was opened before the old job had been ended. `--local-memory auto` measured the machine too early as well.
- **Fix:** a rerun takes the port as soon as it is free, and measures after the old job has ended. Merely opening it later would fail beside a suspended job, whose agent keeps the port.
- **Test:** `a_rerun_takes_over_the_port_of_its_metrics` in `reruns.rs`.
- **Cost:** a rerun whose port a stranger has runs without metrics, and says so.

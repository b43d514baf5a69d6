# One more flag kept a mapping local

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** 200 MiB with `MAP_DENYWRITE`, `MAP_LOCKED` or `MAP_32BIT` peaked at 206 MiB in a budget of 64.
- **Cause:** only three flags were known to be harmless.
- **Fix:** [one file](../../crates/runtime/src/mappings/flags.rs) names those that mean something, and [limits](../../docs/reference/limits/memory.md#protecting-locking-and-remapping) has the table. `MAP_32BIT` cannot be far, as far memory has its own addresses.
- **Test:** `no_flag_takes_a_mapping_out_of_the_budget` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
- **Cost:** a job that locked or mapped low more than its budget ran on with a warning, and is now refused that mapping.

# The link that `farside rehearse --scale` names leaves out all writes

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** The forecast names the link with which the real job ends by its deadline (docs/jobs/rehearsing.md; promise 189). docs/jobs/sizing.md counts both directions.

**How it shows.** Every time. A job that fills fresh arrays, and looks at little of them, "read 36.8 MiB, and wrote 2.7 GiB". The forecast is four seconds on "a link of 0.3 Gbit/s".
On such a link, by `--job-bandwidth`, it has not ended at its deadline of 40 s. A job that mostly reads ends in the forecast's time.

**Who meets it.** Few: jobs that write much more than they read back. Most jobs read at least what they write.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/forecast.rs:86` uses `fetched_bytes` alone.

**Fix.** The link carries what was read plus one copy of what was written, since a job may do those one after the other. The figure is rounded up, and is never 0.0.
It comes from the lenders' counters: [the job's statistics lack](../forecasts-that-hold.md) what forked children read of their parent's memory, and steps that outlive the first process.

**Test.** `a_forecasts_link_carries_what_a_forked_child_reads`, `a_forecast_grows_with_a_mapped_input_an_untouched_mapping_and_writes`, and the reproducer `tests/bugs/forecast-link-ignores-writes`.

**Cost.** A job that reads and writes at once is named up to twice the link that it needs.

**At 902e5cdf.** There is no forecast.

# The link that `farside rehearse --scale` names leaves out all writes

**Status:** open. Its reproducer is `tests/bugs/forecast-link-ignores-writes`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** The forecast names the link with which the real job ends by its deadline (docs/jobs/rehearsing.md; promise 189). docs/jobs/sizing.md counts both directions.

**How it shows.** Every time. A job that fills fresh arrays, and looks at little of them, "read 36.8 MiB, and wrote 2.7 GiB". The forecast is four seconds on "a link of 0.3 Gbit/s".
On such a link, by `--job-bandwidth`, it has not ended at its deadline of 40 s. A job that mostly reads ends in the forecast's time.

**Who meets it.** Few: jobs that write much more than they read back. Most jobs read at least what they write.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/forecast.rs:86` uses `fetched_bytes` alone.

**A fix of the kind.** Take the greater of that and half of `written_bytes`, as the page on sizing does.

**At 902e5cdf.** There is no forecast.

# `farside rehearse --scale` names too small a `--reserve`, and the real job dies

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** It says which reservation and lenders "a larger input needs" (CHANGELOG.md; promise 189). "Time, data and traffic are taken to grow in step with the input" (docs/jobs/rehearsing.md), and here they do.

**How it shows.** Every time. One `value_counts` of 60 million rows with 500 keys "needs --reserve 1590MiB". For twice the rows the forecast is 2371, although the same verdict says "scale --reserve".
On lenders that hold 2371, an allocation is refused, and pandas dies of SIGSEGV. With `max` in its place all is well.

**Who meets it.** Any job that maps over 1.5 times what it touches. The manual says that pandas, polars and DuckDB map up to 2.2 times. On a shared cluster it fails only when others have taken the unreserved room.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/forecast.rs:17,83` takes all beyond 1.5 times the data for fixed, without a bound, and without saying so.

**Fix.** All of the reservation grows, and by the next power of two, since a table that doubles may be just about to. [The options and the runs](../forecasts-that-hold.md) are on their own page.

**Test.** `a_forecast_grows_with_a_mapped_input_an_untouched_mapping_and_writes`, and the reproducer `tests/bugs/forecast-reserves-too-little`.

**Cost.** A job whose allocator maps a fixed amount ahead is asked to reserve too much. The verdict says so.

**At 902e5cdf.** There is no forecast.

# `rehearse --scale` takes a mapped input for code, and its budget makes the real job thrash

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** It "says which budget… a larger input needs" (CHANGELOG.md), if time, data and traffic "grow in step with the input" (docs/jobs/rehearsing.md), as here.

**How it shows.** If sampling sees the mapping. A numpy job maps its input, drops it, and looks rows up. The verdict has no caveat, and status 0: "about 0:00:19 with --local-memory 223MiB".
That run thrashes, and is stopped at its deadline of 80 s. With the file read instead, the verdict is 474MiB, and true (12 s for 11).

**Who meets it.** Jobs that map their input: data.table's `fread`, `np.load(mmap_mode=…)`, Arrow's `memory_map`.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/sizes.rs:32` counts peak `RssFile` as code, which `curve.rs:43` and `forecast.rs:81` hold fixed. In the far runs the heap uses that room, so the row "9%" really has 25% local. The forecast does not scale it.

**Fix.** A file of which nothing is mapped as code is input, and grows. So does all the room that the data really had in the far run, which is measured. [See the runs](../forecasts-that-hold.md).
A rehearsal that says that it cannot tell names no figure.
Half of this job's far runs also go a few MiB over their budget, at b145d9d3 too, as its input is read faster than memory is given back. The rehearsal then failed, with no verdict. Now it says so, forecasts, and ends with status 3.

**Test.** `a_run_that_a_mapped_file_takes_over_its_budget_still_gives_a_forecast`, `a_forecast_grows_with_a_mapped_input_an_untouched_mapping_and_writes`, `a_rehearsal_that_cannot_tell_gives_no_forecast`, and the reproducer `tests/bugs/forecast-takes-a-mapped-input-for-code`. That passed once on the old code, on a busy machine; the first test does not depend on timing.

**Cost.** The rehearsal reads a process's `maps` whenever another MiB of its files is resident. No job pays anything.

**At 902e5cdf.** There is no forecast.

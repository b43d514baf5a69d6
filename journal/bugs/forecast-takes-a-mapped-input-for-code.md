# `rehearse --scale` takes a mapped input for code, and its budget makes the real job thrash

**Status:** open. Its reproducer is `tests/bugs/forecast-takes-a-mapped-input-for-code`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** It "says which budget… a larger input needs" (CHANGELOG.md), if time, data and traffic "grow in step with the input" (docs/jobs/rehearsing.md), as here.

**How it shows.** If sampling sees the mapping. A numpy job maps its input, drops it, and looks rows up. The verdict has no caveat, and status 0: "about 0:00:19 with --local-memory 223MiB".
That run thrashes, and is stopped at its deadline of 80 s. With the file read instead, the verdict is 474MiB, and true (12 s for 11).

**Who meets it.** Jobs that map their input: data.table's `fread`, `np.load(mmap_mode=…)`, Arrow's `memory_map`.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/sizes.rs:32` counts peak `RssFile` as code, which `curve.rs:43` and `forecast.rs:81` hold fixed. In the far runs the heap uses that room, so the row "9%" really has 25% local. The forecast does not scale it.

**A fix of the kind.** Count only executable files as fixed, and only what the far run kept of them: cold code is given back too. A forecast is also printed after "cannot tell".

**At 902e5cdf.** There is no forecast.

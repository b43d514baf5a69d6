# A forecast counts only one worker's mapped input

**Status:** mended.

- **Found by:** a test from outside.
- **How it shows:** four workers each read their own quarter of a mapped file. The rehearsal's far run exceeds its budget, yet its status is 0. At four times the input, the 688 MiB that it names become 1.3 GiB.
- **Cause:** `crates/cli/src/commands/rehearse/sizes.rs` takes the resident files of the largest process, as suits shared code, and not those of all. The check of the budget uses the same figure.
- **Fix:** the job's files are the sum of its processes' `Pss_File`, or the largest one's resident files if that is more: the sum counts a library for less if programs outside the job map it too. What they have beyond the largest counts as input, as far as they map any.
- **Result:** it names 1,592 MiB, in which the real job ends in 7 s and within its budget.
- **Test:** `tests/bugs/forecast-counts-one-workers-mapped-input`, which failed before.
- **Cost:** none to a job. The figure comes from a file that was read anyway.

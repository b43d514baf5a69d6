# A forecast counts only one worker's mapped input

**Status:** open.

- **Found by:** a test from outside.
- **How it shows:** four workers each read their own quarter of a mapped file. The rehearsal's far run exceeds its budget, yet its status is 0. At four times the input, the 688 MiB that it names become 1.3 GiB.
- **Cause:** `crates/cli/src/commands/rehearse/sizes.rs` takes the resident files of the largest process, as suits shared code, and not those of all. The check of the budget uses the same figure.
- **Cure, not tried:** sum `Pss_File`. That counts a library for less if programs outside the job map it too, so it must be measured. And count a far run as over its budget if the job has said so.
- **Test:** `tests/bugs/forecast-counts-one-workers-mapped-input`, which is expected to fail.

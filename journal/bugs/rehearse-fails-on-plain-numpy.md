# `farside rehearse` gave a one-line numpy job too small a cluster

**Status:** mostly mended. It showed once more at 178488d2, on 32 busy cores, and not in four runs with less load. The cause of that is not known.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** on 32 cores, `import numpy` failed for want of memory.
- **Cause:** OpenBLAS maps 32 MiB for each core, and lenders reserve all that is mapped; but the cluster was sized by the local run's *resident* peak.
- **Fix:** it is sized by the peak of the run's private writable mappings, sampled every 5 ms, within half of the machine's free memory.
- **Test:** `rehearse.rs`, `its_cluster_has_room_for_what_the_job_maps…`; seen to fail without the fix.
- **Cost:** a rehearsal of such a job takes more of the machine's memory.
- **Attempts to break it:** a second engineer tried large arrays that live for less than 5 ms. **Found, and mended:** they were missed. What a process has given
  back since its peak now counts too (the same test). **Still missed:** a read-only mapping, and one made in the run's last 5 ms. The rehearsal then fails, and says to raise `--capacity`.
  On crowded cores a test from outside met it in 7 runs of 10. The resident size that the samples have missed, by the kernel's own peak, is now added.

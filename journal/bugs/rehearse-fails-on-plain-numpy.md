# `farside rehearse` gave a one-line numpy job too small a cluster

**Status:** mended, at the third attempt.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** on 32 cores, `import numpy` failed for want of memory.
- **Cause:** OpenBLAS maps 32 MiB for each core, and lenders reserve all that is mapped; but the cluster was sized by the local run's *resident* peak.
- **Fix:** it is sized by the peak of the run's private writable mappings, sampled every 5 ms, within half of the machine's free memory.
- **Test:** `rehearse.rs`, `its_cluster_has_room_for_what_the_job_maps…`; seen to fail without the fix.
- **Cost:** a rehearsal of such a job takes more of the machine's memory.
- **Attempts to break it:** a second engineer tried large arrays that live for less than 5 ms. **Found, and mended:** they were missed. What a process has given
  back since its peak now counts too (the same test). **Still missed:** a read-only mapping, and one made in the run's last 5 ms. The rehearsal then fails, and says to raise `--capacity`.
  On crowded cores a test from outside met it in 7 runs of 10. The resident size that the samples have missed, by the kernel's own peak, is now added.

## No sample decides it any more

At ee383114, on crowded cores, a numpy job of a third of a second still failed 6 rehearsals of 8. A look lists every process of the machine, and is followed by a pause ten times as long. So the only look could come before OpenBLAS had mapped its buffers.

| Option | Verdict |
|---|---|
| Trace the local run's `mmap` | No. It changes the run that is the standard, and a far run may map otherwise |
| Run again on a larger cluster after a failure | No. The job would run more often, and may have hidden the refusal |
| Always commit half of the free memory | No. That is 50 GiB here, for a one-line job |
| Offer that half, commit what the samples saw, and commit the rest as it is granted | **Chosen.** A drained lender already does the last |

- **Test:** `rehearse.rs`, `its_cluster_has_room_for_a_mapping_that_was_not_measured`; seen to fail at ee383114. The numpy job passed 8 of 8, taken in turn with those above; in two the samples had missed the buffers.
- **Cost:** where the samples have missed much, the first far run's time includes committing it: 0.85 and 1.58 s, against 0.72 to 0.85 s.

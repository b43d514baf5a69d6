# The tuning's survey all but stopped its script

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the survey of a 3 s script had not ended after six minutes, on crowded cores.
- **Cause:** the script ran for 5 ms between samples, however long a sample kept it stopped. That grows with its memory, mappings and threads.
- **Fix:** it runs for as long as the last sample took, up to an eighth of its time so far. Without that bound, which came second, one slow sample could hide all of a short script.
- **Test:** `a_command_that_is_costly_to_sample_is_sampled_less_often` in `tuned_packages.rs`.
- **Cost:** a large script has fewer samples.

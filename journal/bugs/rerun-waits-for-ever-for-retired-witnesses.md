# A rerun waited for ever because of lenders that had left in good order

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after routine maintenance, or a restore of etcd, a rerun in another container waited for static steps that had never run.
- **Cause:** only the very lenders that the job had begun with could deny those. And a backup brought back the entry of a job that had ended.
- **Fix:** witnesses follow the members, one that leaves passes on what it was told, and lenders write back the notices of exits.
- **Test:** `a_dead_jobs_rerun_starts_although_all_its_witnesses_have_left_since`; the plant `retired-witness-stays-in-doubt`.
- **Cost:** it is part of [the redesign](../reruns-count-only-answers.md), which has the costs.

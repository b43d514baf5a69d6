# A job whose lenders had been replaced stood still without etcd

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after an update of all hosts, an outage of etcd alone stopped the job, although every lender answered.
- **Cause:** witnesses were chosen once.
- **Fix:** they follow the members. A job that cannot reach etcd itself has a lender ask for it.
- **Test:** `a_job_runs_on_without_etcd_after_all_lenders_have_been_replaced…`; the first form of `the_next_step_knows…`, with a pause added; the plant `witnesses-stay-as-they-began`.
- **Cost:** it is part of [the redesign](../reruns-count-only-answers.md), which has the costs.

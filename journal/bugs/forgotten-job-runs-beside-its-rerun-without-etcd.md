# A forgotten job ran beside its rerun while etcd was down

**Status:** mended. It came with [the new permits](../reruns-count-only-answers.md), and was never released.

- **Found by:** a test from outside.
- **How it showed:** a job was paused with its helpers, given up with `farside cancel --forget`, and run again. Continued during an outage of etcd, it wrote 200 times in 20 s beside its rerun.
- **Cause:** only a rerun's fence told the witnesses to say no, and a rerun finds no job whose exit has been announced. Before, a lapsed permit also needed an account on some lender; the new design had dropped that, and the simulator had no operator.
- **Fix:** a lender says no to every job whose exit it has seen in etcd, whoever has announced that. `cancel` also tells the witnesses itself, as they may not hear etcd.
  The exits are kept apart from the other notes, which a busy cluster's would crowd out.
- **Test:** `a_forgotten_job_ends_when_it_wakes_although_etcd_is_down`; in the simulator, `no_witness_says_yes_to_a_job_that_has_been_forgotten`, with the plant `witness-overlooks-an-exit`.
- **Cost:** none for a job. A lender keeps its last 16,384 exits, in about half a MiB. `cancel --forget` waits up to 3 s for a silent witness.
- **What is left:** a job that is forgotten while it is cut off together with its witnesses runs on until one of them hears etcd. The operator has then been wrong about its death.

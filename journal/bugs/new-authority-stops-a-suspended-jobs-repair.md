# Lenders that had lost etcd did not repair a suspended job onto new lenders

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** etcd got a new authority, and the lenders were restarted in turn beside a stopped job. Its slabs stayed at one copy beside three empty lenders, and were lost with the last.
- **Cause:** certificates were read once, so running lenders lost etcd for good. And a caretaker learned of lenders only from etcd.
- **Fix:** certificates are read for each connection. Lenders that reach etcd call those on the roster that have no lease, and say who there is (`lender/src/hearsay.rs`).
- **Test:** `a_running_lender_takes_the_certificates_of_a_new_authority` in `deployment.rs`; `lenders_that_are_cut_off_from_etcd_repair_a_suspended_job_onto_new_ones` in `without_an_agent.rs`.
- **Cost:** the protocol changed. A dead lender's address gets up to ten calls a second in all, until it is replaced or forgotten.
- **What is left:** the list is one message, which holds about 300 lenders.

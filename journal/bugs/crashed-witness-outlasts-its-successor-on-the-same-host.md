# A crashed witness was kept for its lease, although its host had a new lender

**Status:** mended for jobs that use far memory.

- **Found by:** a test from outside.
- **How it showed:** two lenders of four crashed, and were replaced on their hosts at new addresses. etcd went down within 10 s, and a third lender died. Three hosts answered, but the job stood still until etcd returned.
- **Cause:** a crashed lender keeps its lease for 10 s, and of a host's lenders the present witness is preferred. Without etcd the list cannot change.
- **Fix:** the agent leaves out a lender that does not answer the job's foremost program, if another on its host does and is not draining. Any list is safe, so this bears only on whether the job goes on.
- **Not chosen:** to prefer a host's newest lender. Every job would write its entry again whenever a lender joined.
- **Test:** `a_silent_lender_makes_way_only_for_one_on_its_host_that_answers` for the rule, and `tests/bugs/crashed-witness-outlasts-its-successor-on-the-same-host` on real processes.
  The simulator of reruns runs the same rule, with a report that may be stale. Its story `replaced_crashes_and_then_an_outage_of_etcd` fails without the rule.
- **Also not chosen:** to count a neighbour's yes for the witness's. A rerun takes a departed witness for a no, so the two could overlap.
- **Cost:** on a host with several lenders, a pause of the witness makes each job write its entry once.
- **What is left:** a job that has not yet used the lenders does not know which answer.

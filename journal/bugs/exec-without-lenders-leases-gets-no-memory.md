# After an `exec`, a job got no memory from lenders that had lost their leases

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** every allocation was refused on an empty cluster, while etcd answered the job but not the lenders.
- **Cause:** the new program was told only of lenders with leases. The old one had gone on using all that answered.
- **Fix:** the agent remembers the others, has them free the old heap too, and passes on those that [have not gone](exec-in-a-blip-forgets-unlisted-lenders.md).
- **Test:** `an_exec_keeps_the_lenders_that_answer…` in `tests/e2e/tests/cluster/leases.rs`; seen to fail without the fix.
- **Cost:** an `exec` waits a second for a former lender that is silent.
- **Attempts to break it:** a tester's notes: Five `exec`s with a reservation, while no lender had a lease and one was killed, all got their memory, and a drained lender
  stayed empty. But a lender that is silent for the second of the `exec` is forgotten (find:
  [exec-in-a-blip-forgets-unlisted-lenders](exec-in-a-blip-forgets-unlisted-lenders.md)).

# Without etcd, a refusal waited the whole timeout for a vanished lender

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `malloc` stood still for 51 s in a full cluster, and was then refused.
- **Cause:** only etcd ended the wait for a silent lender, by unlisting it.
- **Fix:** a silent lender that holds none of the job's copies is waited for 20 s, which is how long etcd would list it.
- **Test:** `a_refusal_does_not_wait_the_whole_timeout…` in `crates/store/tests/faults`; seen to fail without the fix.
- **Cost:** a lender that is cut off from the job alone is now also waited for only 20 s, if no other has room.
- **Attempts to break it:** A second engineer ran the saved `etcd-down-nearly-full` with six new seeds, and nothing else. It held.

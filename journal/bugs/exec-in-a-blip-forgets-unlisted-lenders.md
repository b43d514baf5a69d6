# A lender without a lease was forgotten if it was silent during an `exec`

**Status:** mended.

- **Found by:** a tester of [the first fix](exec-without-lenders-leases-gets-no-memory.md).
- **How it showed:** allocations were refused on an empty cluster.
- **Cause:** only those that answered within a second were passed on.
- **Fix:** all are, but those that refuse the connection, or whose address another has taken.
- **Test:** `an_exec_keeps_the_lenders_without_leases_that_are_silent_meanwhile` in `tests/e2e/tests/cluster/leases.rs`.
- **Cost:** the new program must find out for itself that a silent one has gone.
- **Attempts to break it:** a tester's notes: An `exec` just after a lender was paused, killed or restarted got all its memory again, with and without a reservation, and
  with etcd down too. The finder's script passes.

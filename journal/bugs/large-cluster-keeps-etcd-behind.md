# A large cluster kept an overloaded etcd from catching up

**Status:** mended in part.

- **Found by:** a test from outside.
- **How it showed:** on a crowded machine, a cluster that grew to 1,000 lenders, 100 at a time, stopped coming up at 500 to 800. So does 1a2f8d8f there.
- **Cause:** etcd fails every renewal while it is a second behind with its writes. Each lender then took out a new lease and rewrote its entries, and all others watch those: 360,000 events for 600 lenders, and then again. Two newer things made it worse. A lender rewrote its entry each second while a list of up to 4 s old lacked it. And each called *all* lenders without a lease, a thread for each, and the more often the fewer answered.
- **Fix:** a lease that has lasted is kept, and entries that are there are not written again. A lender looks for its entry in the latest that it has heard, and waits twice as long after each write that has not shown. It calls 32 absentees at most in a round.
- **Test:** `a_failed_renewal_changes_no_entry_that_is_still_there` and `a_crowd_of_mute_absentees…`.
- **Cost:** one more read after a failed renewal. With over 16 absentees, each is called less often.
- **Wrong guess:** the calls to absentees alone. With those bounded, the load average fell from 1,200 to 330, and it still stopped at 600. With the lease kept, 1,000 came up in 40 s on about three free cores, although 1,234 renewals failed.
- **Open:** in a second run, at a load average of 130 on 32 cores, the ninth hundred was not up within 40 s. The cause was not traced. Each join still costs every lender an event, and leases that do lapse are written again.
  On the same machine when quiet, at e7b1a234, all 1,000 came up, and a job was right through a lender's death.
  `tests/bugs/large-cluster-keeps-etcd-behind` gives it three cores; on a busy machine the seventh hundred did not come up.

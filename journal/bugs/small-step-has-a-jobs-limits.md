# A step without far memory had a job's limits

**Status:** mended. A step is now [dormant](../dormant-steps.md) until it needs far memory, so this holds for one with several threads too.
The retreat below remains for a step whose runtime has started early, as for a reservation.

- **Found by:** a test of scripts from outside, and a reading of the tests that keep children local.
- **How it showed:** `unshare -r` and `nsenter -m` failed with `EINVAL` as steps. A step could not map at a far address, make a 32-bit call, fork by a bare instruction or forbid itself sockets.
- **Cause:** a step starts its runtime before `main`, with some thirty threads and 16 TiB of addresses.
- **Fix:** where that is in its way, the runtime [retreats](../../crates/runtime/src/spawning/retreat.rs): it ends its threads where they wait, which is what a fork does to them. The step is then in the state of a small forked child, which
  all of the runtime already knows. So it can still become a worker. Options that lost: starting every step's runtime late, as tuned code must have seen every handler and protection; and an orderly end of each kind of thread, which is fifteen mechanisms.
  Wrong guesses: that the step could start again without being allowed to, and that the gate's mark had gone as it does at a fork.
- **Test:** `steps.rs`. `children_stay_ordinary`, `a_child_that_outlives_the_job_stays_ordinary` and the 32-bit test run under the default options again.
- **Cost:** a step that has retreated runs tuned libraries as if untuned.
- **A step that had called `sbrk`, or reserved over 8 MiB of addresses,** met the refusals too, as both woke it for good. It now [stays small](../../crates/runtime/src/job/growth.rs) until it has opened or allocated 8 MiB, and until then its blocks are the C library's.
  Its runtime may retreat while nothing has been evicted, just as such a heap is inherited whole. The test is `it_is_still_small_with_a_break_or_a_reservation`, seen to fail without the fix.
- **An attempt for several threads** let the runtime retreat beside four, at a bare `fork`. Twelve runs of twelve passed while those slept, made small allocations, made stopped calls or forked. None of twelve ended within 5 s while they allocated 16 MiB,
  probably as that waits for threads which have gone. A retreat also clears the local heap's locks, which a living thread may hold, and 46 places look at the mode without a lock. So it needs a point at which every thread is known to be outside the runtime, and there is none.

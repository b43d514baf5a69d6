# A request that was refused all the same took a suspended job's heap

**Status:** mended.

- **Found by:** a test from outside; its relatives by reading.
- **How it showed:** a job was suspended past `--job-grace`, beside an ordinary stopped job. A third asked for 170 MiB. The first job's heap was taken, the `malloc` failed, and the first woke to end with status 69.
- **Cause:** hope was judged by sums, which suppose that every copy can move. A stopped job's do not.
- **Fix:** a request is placed on the books as they would be, and only then are the fewest jobs forfeited that this placement needs (`Abandoned::fewest`). For that the books now show an abandoned job's promises.

  | Who takes | Before | Now |
  |---|---|---|
  | An allocation | By sums | Every copy and standby has a lender, and is asked for right behind the forfeit, on the same connections. Living jobs make the moves that it needs *beforehand*: a round's wishes lie on the cleared books, and its steps on the real ones |
  | A repair | By sums | Every copy that lacks room has a lender on another host |
  | An owner's quota | If the job would be next, even with no room for it | It must have room too |
  | `farside drain` | By other sums than those that then refused it: they left silent lenders out | By the same sums, and every copy has a lender |
  | A shrinking lender | Alone, after five seconds, without knowing whether others hear the job or have its second copy | Never. `farside resize` names the silent jobs |

- **Test:** in `leases.rs`, `…only_once_that_has_a_place`, `…if_the_next_job_would_lack_room` and `a_lender_that_must_shrink_keeps…`, each seen to fail. The new refusals of a repair and of a drain are tested only in their arithmetic (`can_place_copies`). The quota's test first failed with the fix too: its cluster was so small that the living neighbour rightly took the heap.
- **Cost:** in a full cluster, a dead job keeps a lender from shrinking until `farside cancel --forget`. So it does a request that needs moves for which only its own room would do. The protocol changed.
- **Not chosen:** placing on the cleared books with no moves at all. A dead job would then block every request for which a running neighbour has to move, as in the test's second half.
- **An attempt to break it** found a reservation that took a heap at its last try before `--reserve-timeout`, and ended with status 75. It now tries again at once: `a_reservation_that_takes_a_heap_at_its_last_try_starts`, seen to fail. Nor does a quota take anything while a lender is silent, as the job would still count.
- **The race with a rival** was real: in the simulator, a request that came between the survey and the forfeit left the heap taken and the taker refused. An allocation now *locks* all lenders' books, surveys again, and sends the forfeit,
  its requests and the unlocking in one go. Rivals wait, and a lock ends with its session or after two seconds of silence. See `an_abandoned_heap_is_taken_only_for_a_request_that_is_granted…`, seen to fail without the lock.
- **What is left:** a lender may die between the forfeit and the request, which no protocol can rule out. A reservation, a drain and a repair take no lock; after a rival's win they wait on, and a drain may then be refused.
- **A relative:** caretakers were not told that a heap had gone with its whole job, as the stock looked only for the heap's own id. They went on cloning a forfeited job among the other lenders. That wasted room, and lost nothing. See `caretakers_learn_that_a_heap_has_gone_with_its_job`.

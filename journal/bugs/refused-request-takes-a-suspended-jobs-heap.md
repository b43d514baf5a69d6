# A request that was refused all the same took a suspended job's heap

**Status:** mended, but for [what no order of steps can rule out](#what-is-left).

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
- **A relative:** caretakers were not told that a heap had gone with its whole job, as the stock looked only for the heap's own id. They went on cloning a forfeited job among the other lenders. That wasted room, and lost nothing. See `caretakers_learn_that_a_heap_has_gone_with_its_job`.

## Reservations and drains

Both showed on real processes: stop the command as soon as the heap has gone, and let a rival allocate. The reservation ended with status 75, and the drain was refused.
A lock was not chosen, as it lapses in such a pause, and etcd can still fail after it. Instead each is granted *first*, and takes the heap last.

| Who takes | Now | Test, seen to fail without the fix |
|---|---|---|
| A reservation, for room or for quota | The lenders hold its shares in the abandoned jobs' place (`HoldInstead`), etcd records its start, and then it forfeits them. If one is back by then, it returns to the queue | `no_rival_gets_the_room…` in `leases.rs` |
| A drain | It is accepted and ordered on the books as they would be. It forfeits when it has ended or stands still, and only if that is still enough | `no_rival_gets_the_room_for_which_a_drain_has_taken_a_heap` |
| An allocation that is paused under its lock | The lock lapsed, a rival got the room, and the forfeit went through all the same. A lender now ignores it | `a_job_that_is_paused_until_its_lock_lapses…` in the simulator |

A repair needs no lock: it is never refused, and may take any free memory that no other repair was promised.

## What is left

If a lender dies just after the forfeit, a reservation has been granted already, and an allocation gets what is due after a loss (`an_allocation_that_has_taken_a_heap_is_granted…`).
But if the lenders that are left cannot hold two copies, the allocation waits for a second host, and fails if it has an `--unreachable-timeout`; and a drain stays ordered, but cannot end.
`so_it_is_if_that_leaves_a_single_host` is expected to fail.

No order of steps avoids that. Both heaps do not fit, so the old one must be destroyed before the new one has its memory on two lenders, and one of those can die in between.
To call the allocation granted earlier would only move the failure to its first write.

Nor do all lenders hear of a forfeit at one instant. A job that wakes in that very millisecond can keep its memory on some, and be in the way there until it ends. That is known by reading.

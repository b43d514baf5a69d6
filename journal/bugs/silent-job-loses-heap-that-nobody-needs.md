# A silent job lost its heap after an hour, although nobody needed the room

**Status:** mended.

- **How it showed:** a job that was cut off, or suspended behind a firewall, woke after `--job-grace` in an empty cluster and ended with status 69.
- **Cause:** the grace's end was an order to free. Lenders cannot tell such a job from a dead one, but they need not decide until someone wants the room.
- **Fix:** past the grace a lender only lists the job as abandoned, in its books and its report. Whoever is about to fail sends `Forfeit` for one job, and tries again:
  an allocation or a copy without room (`forfeit_for` in `rearranging.rs`), a reservation at the head of the queue, one that only its owner's quota holds up, and `farside drain`.
  A lender that owes its machine memory and has been stuck for five seconds takes one by itself. A lender obeys only while the job is abandoned *there*, and a new session ends that at once.
- **Choices:**
  - *Who picks the job.* If each lender freed whatever it had when it refused something, a refusal by one lender (they are routine, in a cluster with room) would cost a heap, and different lenders would ruin different jobs.
    So the one who is refused picks, from all lenders' books: the largest, which racing jobs agree on.
  - *Hopeless requests.* Programs ask for a petabyte to see what they get. Nothing is taken unless the request could fit with all abandoned jobs gone.
  - *A missing standby takes nothing.* The abandoned heap is then the room for the next repair, and is taken when that repair comes.
- **What is left:** a job that is past its grace and whose room is needed still loses its heap, loudly. That is the operator's `--job-grace`. Only the lender's own copies go when a lender shrinks.
- **Test:** `an_abandoned_job_keeps_its_memory_while_nobody_needs_the_room` in `tests/e2e/tests/cluster/leases.rs`, seen to fail under the old rule; and four more there for what may take it, each seen to fail or hang when nothing is ever forfeited. See [the changed tests](../changed-tests.md).
- **Cost:** dead jobs stay in `farside status`, and lenders go on calling their agents' ports every five seconds.
- **Attempts to break it:** a second engineer found four ways in which a heap was taken, and the request failed all the same. Each is mended, with a test in `leases.rs` that was seen to fail.

  | What took the heap | Cause | Now |
  |---|---|---|
  | Any allocation, while one lender's grace had not passed, as for an hour after its restart | The others let go. The job was ruined, and its rest was still in the way | It must be abandoned on every lender in reach that keeps anything for it (`Abandoned::agreed`). So a restart can put that off by one more grace |
  | An allocation within the last fortieth of the cluster. It took all abandoned heaps | The test of hope left out the margin that is never granted | It has the margin |
  | A reservation beside a living job | All slack was supposed to be the abandoned job's | The lenders' reports are recounted without that job (`Report::without`), and judged as any others are |
  | An allocation or a repair, while only one host answered | The job's allowance after a loss counted as room | Nothing is taken without a second host |

  These held: spare slabs, a routine drain, a resize with room elsewhere, SIGTERM in a full cluster, and a refused drain of the last other host took nothing. Two or four racing jobs took one heap of three.
  A job that woke at 24 moments around the forfeit either kept all its data, or ended with status 69 while the other got the room.
  Hope was still judged by sums, and a shrinking lender decided alone: [that was mended later](refused-request-takes-a-suspended-jobs-heap.md).

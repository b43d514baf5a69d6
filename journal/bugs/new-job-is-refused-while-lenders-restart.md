# A job without a reservation that began during a restart of several lenders was refused at once

**Status:** mended, except on shared hosts.

- **Found by:** a test from outside, once. Its details were not kept, so the causes were found by reading and by the tests below.
- **How it showed:** two of four lenders were being restarted. A job that had begun before waited for their successors. One that began then got `ENOMEM` at once, for memory that the cluster had a moment later.
- **Causes:** three things that an older job knows, and a new one did not.
  1. The agent noted the stops only of lenders that it had seen listed.
  2. An allocation waits only if the whole cluster could hold it, and a new job took the lenders that were left for the whole.
  3. A request beyond all listed capacity was refused before any lender had answered, and only an answer says that a lender is stopping. That could hit a script's next step too.
- **Fix:** a lender's note of its stop names its address, and the agent reads those notes with the lists that it reads at admission anyway. It leaves out any whose address has a successor.
  The store sets no bound on the size while [several lenders are away](rolling-restart-freezes-a-hopeless-allocation.md) and it has never seen one of them lend, and it does not refuse by capacity while a lender that lists none has yet to answer.
- **Tests:** `a_job_without_a_reservation_that_begins_while_lenders_are_away…` on real processes, and `a_job_that_begins_while_lenders_are_stopping…` in the simulator.
- **Cost:** none while fewer than two lenders stop. A job that begins within two minutes after two or more were retired, and asks for more than there is, is refused two minutes after its own start, and not at once.

| Option | Against it |
|---|---|
| Count the stopped lenders into the whole cluster | After a retirement, a new job could then fill the smaller cluster without room for repair. And a lender that is still stopping lists no capacity |
| Suppose that they are as large as the others | It refuses wrongly where the large ones restart. A refusal ends most jobs, and a wait costs two minutes |

## What is left

While a single lender is away, a new job without a reservation gets what the others can hold with room for repair, as in a cluster that never had it. With fewer than two hosts, `farside run` ends with 75, which asks for a retry.

A lender that has already left does not count as away while another on its host lends, as that may be its successor. So on shared hosts, such a job can still be refused at once.
`a_new_job_waits_for_lenders_that_have_left_neighbours_on_their_hosts` shows that, and is expected to fail.

# A job's sockets are bounded

**The problem.** Each thread had connections of its own, and never closed one: three to each lender, and a relay for each pair of lenders that it wrote to.
256 threads on 24 healthy lenders passed a limit of 8,192 descriptors, which `doctor` had called enough. A `socket` call that failed counted as a broken
connection, so the job ended with "far memory is unreachable". Relays grow with the square of the lenders, so even 16 threads had no useful bound.

| Option | Why it is not enough, or not built |
|---|---|
| Ask for a higher limit | There is no number to ask for, and the program can use up any limit. |
| Threads share lanes | It removes the threads from the count. Relays remain, and so does a program that leaves no descriptor. **Built, as one half.** |
| A fixed share of sockets for each lane | 43 lanes would get 95 each under a limit of 8,192. A thread on 120 lenders would reconnect all the time, while the fault handlers' shares lay idle. |
| One connection to each lender, served by a thread of ours | Every request would cross to another core and back, and wait in the socket behind other threads' replies. |
| A pool, from which a lane leases a connection while it has requests on it | **Built.** |

## What was built

- **Lanes.** The program's threads get a lane each up to one more than the cores, and then share the emptiest. A thread on a shared lane does not sleep with the lane locked.
  Our own 26 threads at most never share.
- **The pool** holds up to 8,192 sockets, and no more than 96 relays through one lender. At either limit the connection that has been idle the longest makes way. If none is idle,
  the link waits, and that time does not count as the lender's silence.
- **Nobody waits for a sleeping thread.** One socket is set aside for each lane and each lender, so a lane that is refused another waits only for its own.
- **A descriptor is never given back.** Closing a spare file to make room for a socket is a race, which a program that keeps calling `open` wins. It also fails once the program has
  lowered its limit. Linux disconnects a TCP socket that is told to connect to `AF_UNSPEC`, and the socket can then go to any other address. So the pool opens the least that
  the job needs before `main`, and reuses those. If even that is refused, the job does not start, and says why.
- **`doctor`** works out both limits from the pool's constants, and lenders report theirs.

## What it costs

The commit against its parent, at 640 MB in 128 MiB: medians of four alternating runs, on a machine so busy that only processor time means anything.

| The job's CPU seconds, after over before | join | pagerank | rollup | Descriptors, before | after |
|---|---|---|---|---|---|
| 4 threads, 4 lenders | 0.94 | 0.89 | 0.96 | 89-105 | 125 |
| 16 threads, 120 lenders | 0.99 | 0.97 | 1.03 | 1,480-3,490 | 1,060-2,140 |

So no cost shows through the noise. Contention for the pool's one lock was not measured on an idle machine.

256 threads updated 800 MiB on 120 lenders, one of which was killed meanwhile. The answer was right under each limit, in one run each:

| Limit on open files | 12,352 | 8,192 | 1,024 |
|---|---|---|---|
| most descriptors seen | 3,837 | 4,101 | 517 |
| seconds | 4 | 4 | 7 |

## What is left

- If more than 32 lenders join while the program has used up its descriptors, the later ones are not used until the list of members next changes.
- A lender that does run out of descriptors stops accepting, which a job cannot tell from silence. Only `doctor` warns of it.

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

## What is left

- If more than 32 lenders join while the program has used up its descriptors, the later ones are not used until the list of members next changes.
- A lender that does run out of descriptors stops accepting, which a job cannot tell from silence. Only `doctor` warns of it.

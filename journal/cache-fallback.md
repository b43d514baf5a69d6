# The fallback: how much a fault fetches, and who serves it

## The problem

In the study a scan by 4 KiB faults took 116x all-local on four threads, and by 2 MiB lines 3.3x. Random reads want the
opposite: a line costs twenty times a page. The fallback has to find out which it is facing, for any number of streams.

[Serving database engines by faults](cache-engines-by-faults.md) later changed the sizes below, and made handlers poll.

## No table of streams

A table has a size, and a 256-way partition overflows it. Instead the pages mapped beside a fault are taken as the history
of whatever stream led there, in either direction:

- A fault next to a run of two or more pages fetches twice that run, up to 128 KiB.
- A fault at the edge of a line, whose neighbour is mapped for half a line or more, fetches the whole line. It maps up to
  three more, and requests up to seven, as far as the mapped history reaches and the budget allows.
- With too many streams for the budget, their history is evicted, and they fall back to runs by themselves.
- A line also comes whole when it draws so large a share of all faults that every line as hot fits in half the budget. A
  plain count would be wrong: under random reads of 4 GiB in 300 MiB, every line collects about 35 pages before it leaves.
- A line that has come straight back three times [is served by pages again](cache-structure.md#one-policy-for-a-line), until more and more of them are in use. This was
  added after a hang: 512 cursors in nine lines need 2 MiB of pages, but with room for eight lines the missing one draws all
  the faults, counts as hot, and pushes out the next.

Measured on a busy machine, 4 threads, untuned:

| Work | Budget | Faults | Fetched | Time |
|---|---|---|---|---|
| Fill 2 GiB, then sum it three times | 328 MiB | 2,300 for 4,096 lines | 6.47 GB for 6.44 read | 0.85-0.95 s a sum |
| 40,000 random reads of 1 GiB | 82 MiB | 35,000 | 5.4 KB a fault | 1.8 s, so 180 µs a read in each thread |

A job that takes 2,000 such page faults a second for five seconds, or a twelfth as many whole lines outside any stream, is
told so, once.

## Several plain handlers, not one asynchronous one

Each handler serves one fault from start to finish with the code that hints use, on a lane of its own, and there are twice
as many as cores; `EPOLLEXCLUSIVE` wakes one. A single asynchronous handler would need every wait in the cache as a
continuation, and would receive all threads' lines on one core.

A random fault costs about 150 µs even on one thread, against the study's 34 µs with a handler pinned to the faulting core
and 118 µs with one elsewhere. The profile is of wake-ups: 48% of the samples are in the spin locks and switches around
them. Giving handlers 100 µs scheduler slices, so that they preempt sooner, did nothing (1.99 and 1.80 s against 1.84 and
1.75 s), and was removed. Handlers that spin on every core should be faster, but would take those cores from the program
to improve a case that is hopeless either way; they were not tried.

# Credits, and hot lenders

## Credits

**The problem.** Forty jobs that each prefetch as deep as they like fill a lender's queues, and demand reads wait behind them.

Three things work together, and `--without credits` switches off the first two:

1. Each class has its own connection, and a lender gives turns of about 128 KiB to demand first. A class that is passed over 16 times gets
   one turn, or its silence would be taken for a failure.
2. Every reply says how many bytes its connection may have in flight: a budget, split equally between jobs and then between a job's
   connections. It shrinks by a quarter in every 10 ms in which a request waited over 5 ms. What has no credit waits in the job.
3. Within a class, jobs take turns, however many connections each has.

A lender does not police credits. It reads a socket only as fast as it serves it, so a client that ignores them fills only its own
socket, and gets no more turns. That is less code than a count for each connection, and has no error to handle. The constants were
chosen on paper, not tuned.

## Hot lenders

Reading from the less busy of two copies halves a hot lender's share at best, so hot slabs get more copies, doubling up to 16.

- **A job cannot tell from its own traffic.** A small job uses a few of 120 lenders, so all of them look hot to it. Each answer
  therefore carries what the lender has served to everybody, and a lender is hot at five times the mean.
- **A copy must pay for itself.** Only a slab that has been read for its whole size since its last write spreads. A scan or a
  table that is being updated never does.

One thread read 64 KiB at a time from 60 slabs on 120 lenders, 30% of it from one slab, on a very busy machine. The busiest lender's
share, a second at a time:

| | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| `--without balancing` | 30.0% | | | | |
| up to 12 copies, the best of all chosen | 23.9% | 11.7% | 8.4% | 6.4% | |
| up to 12, the better of two | 21.5% | 15.1% | 5.3% | 5.5% | 5.0% |
| up to 16, the better of two | 20.3% | 8.2% | 4.7% | 3.7% | 4.2% |

Choosing the best of all copies was a mistake: news of a lender's delay is old, and the reads flocked to whichever last looked best.

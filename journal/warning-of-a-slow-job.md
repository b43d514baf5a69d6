# A job at over three times its local time says so

**Problem.** `link_scores`, a program that builds a sparse matrix with Eigen, took eight times its local time without a warning. The warning looked only at the last five seconds, and tolerated ten seconds in the runtime, or twenty of waiting, for each second in the program.
It also took up to five seconds of look-ahead for the program's own work. That is right for a slice, which takes over its loop's cache misses, and wrong for a twin.

**Now** the agent also adds up how long each half second would have lasted in local memory. Once a job has run for ten seconds and taken over three times that sum, it says so once, and names the line that has cost the most wall time.

- The sum is by the clock, so a slow serial phase is not hidden by a fast parallel one. Time in which all threads sleep counts as it is.
- While sectors are being fetched, look-ahead earns no credit, and the program's time counts half, since checks and hits in sectors are not sampled. In six general phases of [the study](study-new-programs.md) that time was 1.2 to 5 times the local one.
- This notice does not count towards `--max-thrashing`, which would otherwise end jobs that it has let through until now.

| Option | Outcome |
|---|---|
| Lower the tolerances of the five-second window | Not built: a healthy job has such phases, and `--max-thrashing` would end it |
| Sample hits in sectors | Not built: two stores in a path of a few nanoseconds |

**Wrong guess: that code on sectors always misses some.** `churn-features` ran for 30 s, with 49 of its 109 thread-seconds in a slice, and said nothing. Its slice foresaw every access between two rehashes, so it earned a join's credit. Sectors that a slice fetches now count as misses do.
`link_scores` itself takes 2.1x since 72056f73, and rightly says nothing.

**Limit.** It is an estimate. A job within a third or so of the mark can be on either side of it, and one of under ten seconds says nothing.

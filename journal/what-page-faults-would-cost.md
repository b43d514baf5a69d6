# The governor estimates what page faults would cost

## The problem

A tuned program could be several times slower than the same program untuned, and stay so. At 1 GiB, 8% local, with two threads and four lenders:

| | Tuned, at 713d97fa | For comparison |
|---|---|---|
| `reach` of `audience-reach` | 28.7 s | 3.9 s untuned |
| `generate` of `seller-trust` | 5.7 s | 1.4 s at 902e5cdf, and 1.2 s untuned |

Both have one cause. [The escape](escape-from-a-crawl.md) allowed each iteration 200 ns, which is what the *general* version adds, and used the same allowance for a move to page faults.
But an iteration of `reach` is a step of a merge, of about 5 ns. Its plan took 146 ns for each, so it lost a factor of thirty within the allowance. Time in look-ahead counted for nothing, and a nest that calls another nest was never judged by its labour.

`seller-trust` fills its records in another order than that of their fields, so each store misses its write buffer: 230 ns of the runtime in 308. That was so near the allowance that it escaped at 902e5cdf and no longer did.

## The design

No allowance for an iteration can tell these from `join`'s probe, which also spends two thirds of its time looking ahead. The difference is in what the work spares: `join` would take a fault for each record, and `reach` one for thousands.

So [a small simulated pager](../crates/governor/src/footprint.rs) sees the addresses that sections and twins move. It is a direct-mapped table of blocks of 32 KiB, for half of the budget, and each of its faults counts for 100 µs. Both err towards keeping the plan.
**A nest owes page faults its time in the runtime and in looking ahead, and 50 µs for each wait; less those faults, and less its own work.** The usual price decides when it moves, and the measured cost whether it comes back.

A loop that jumps about has only its first 64 faults in each millisecond simulated, and the rest by proportion. The three core jobs' estimates are at the limit that a report can hold in all their long loops, so they never owe anything.

## Options

| Option | Outcome |
|---|---|
| Try page faults whenever the overhead is several times the nest's own work | Not built. The ratio is 3 for `seller-trust` and about 2 for `join`'s probe, whose try would cost it a price and its buffers |
| Estimate from the bytes or records that were fetched | Not built. `reach` fetches 4.6 million records, which as faults would be 460 s |
| A table of 256 blocks in each thread | Built first. It estimated 8,000 faults where the pager took 300, so `reach` left its plan only after 1 to 7 s |
| **One table for the job, sized by the budget** | `reach` leaves after 0.5 to 1.9 s |
| Count a wait for 100 µs, as a crawl does | Built first, and halved. By arithmetic a stream of 16 KiB chunks on a slow link would owe for each |
| Let a report's estimate count in that report only | Not built. A log that drains every 20 ms would owe in the nineteen reports between. The excess is carried, as samples are |
| Have the planner begin such nests on page faults | It does where the profile's pager has served them. At a tenth of the size `reach`'s bitmaps are a tenth as long, so it has not |

## Measured

On four cores of a crowded machine, where like runs differ by a third: 1 GiB, 8% local, two threads, and four lenders on two cores. Every run that ended printed the same result as the others.

| Seconds, in turns | 902e5cdf | 713d97fa | After all the changes of this page |
|---|---|---|---|
| `seller-trust` | 5.6, 6.9, 7.3 | 10.8, 6.6, 10.5 | 6.7, 7.3, 6.0 |
| `trade-marks`, by [another mend](bugs/loops-that-take-turns-free-each-others-buffers.md) | 9.0, 10.0, 7.0 | 12.0, 12.1, 11.6 | 9.0, 7.8, 6.0 |
| `audience-reach` | 46.5, apart | 34.4, apart | **24.7**, 15.5, 11.2; untuned 15.6, 12.3, 9.1 |
| `order-revenue`, single runs | 12.0 | 8.5, 7.1 | 9.9, with the first version |
| `roaming_settlement`, single runs | 25.3 | 16.6, 15.1 | 14.7 |

The machine was busiest in the first turn. The last column also has other changes to the runtime since 713d97fa. At this size, `order-revenue` and `roaming_settlement` had lost nothing since 902e5cdf.

## What failed

The first version, "Leave a plan that costs more than the page faults that it spares", was right about those two. A trace of the moves in thirteen other programs showed two faults.

| Fault | Mend |
|---|---|
| A plan that crawls also looks ahead in vain, and that counted in full. So `care_pathways` and `roaming_settlement` tried page faults before their general versions. The second took 25 s in one run, beside 17 s at 713d97fa | A plan that owes its general version a quarter of the price goes there first. `roaming_settlement` then took 14.7 s beside 15.1 |
| A list's index is made in the order of addresses, so it seemed to spare no fault. `url_counts` tried page faults three times, at 9 to 230 µs an iteration, and lost over a second of 17 | A nest that ranks lists does so on page faults too, so its look-ahead does not count |

A loop whose table grows now often leaves for page faults while the table is small, and comes back when it is not. `card_totals` took 24.9 s so, beside 25.5.

## A look at the page, inline

On page faults `audience-reach` still took twice the processor time of its untuned build. Its accesses are marked for sectors in every version, and compiled code called the runtime for any line that was not mapped whole.
The runtime then found the page mapped. Those calls had 12% of the samples. [The fast path](../crates/fast-paths/src/shared.ll) now reads the page's bit itself, from an array that the cache had already.

| `audience-reach`, alternately | Seconds | User seconds |
|---|---|---|
| Untuned | 9.9, 9.0, 8.2 | 8.6, 8.6, 7.7 |
| Tuned, with calls | 11.2, 11.0, 11.2 | 13.9, 14.2, 13.5 |
| **With the bit** | 10.6, 9.5, and 12.3 under `perf` | 12.4, 11.6, 13.9 |

A loop that does use sectors pays for the look twice. `card_totals` took 10.6 and 9.0 user seconds with it, and 10.6 and 8.3 without, beside other work: no loss of over a tenth.

Switching all checks off while no thread wants sectors would do the same for a nest on page faults, with no new code in programs. It was not built: it would not serve a planned nest, and each nest that begins would have to switch them on in time.

## What is left

- **`audience-reach` is still about a quarter slower than untuned,** and was three fifths slower in its worst run. Its `index` takes 3.4 to 4.9 s for 1.8. It sorts vectors that a growth log has written, by code with a check at each access: with no far memory at all, that phase takes twice as long as the stock build's.
  The governor takes checks and hits of sectors for the program's own work. The cure is a copy without checks of each function that shares, for callers on page faults.
- **On slow round trips a losing plan is left late,** as a wait counts for 50 µs however long it takes. `reach` has stayed for 0.5 to 1.9 s; that may be why one run above took 24.7 s.
- **A loop still cannot leave its general version inside a recursion.** Nothing reports from there.
- **`meter-billing` and `care_pathways` are over ten times slower than all-local.** At 640 and 768 MiB, two thirds of their threads' time is in twins and their rounds, and no function has 8% of the samples. Their windows are bounded by memory: a round of `meter-billing` serves 80 rows.
  Its `bill` also takes a fault for each meter, since `qsort` must be given the program's own addresses, and nothing fetches pages ahead for a library's call.
- A write buffer still misses at each store if a record's fields are filled out of order. Such a loop now leaves after a quarter of a second.

## What it costs

A few dozen looks at a table of 32 KiB in each millisecond of a loop that fetches at random, and one for each 32 KiB of a stream: under 0.1% of the samples of `trade-marks`.
A loop whose data is all pinned, and whose look-ahead outweighs its own work, now tries page faults, and comes back if they are dearer.

The governor's simulated nests had no figure for spared faults. Each of their waits now spares one, or a gather's 2,000.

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
| **One table for the job, sized by the budget** | `reach` leaves after 0.5 s |
| Count a wait for 100 µs, as a crawl does | A simulated stream of small chunks on a slow link then left its plan |
| Let a report's estimate count in that report only | Not built. A log that drains every 20 ms would owe in the nineteen reports between. The excess is carried, as samples are |
| Have the planner begin such nests on page faults | It does where the profile's pager has served them. At a tenth of the size `reach`'s bitmaps are a tenth as long, so it has not |

## Measured

In single runs on a crowded machine, `audience-reach` took 14.3 s for 34.4, and `seller-trust` 5.0 s for 10.0.

## What it costs

A few dozen looks at a table of 32 KiB in each millisecond of a loop that fetches at random, and one for each 32 KiB of a stream: under 0.1% of the samples of `trade-marks`.
A loop whose data is all pinned, and whose look-ahead outweighs its own work, now tries page faults, and comes back if they are dearer.

The governor's simulated nests had no figure for spared faults. Each of their waits now spares one, or a gather's 2,000.

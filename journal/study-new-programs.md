# Why new programs were slow

All twenty programs of `bench/programs/first-runs` and `bench/programs/unseen` ran on 902e5cdf, at 2 GiB and 8% local, with 4 threads and 4 lenders. The cores were crowded, so figures are processor seconds of single runs, and like runs differ up to twofold.
The median slowdown was 3.4x, or 4.6x by the clock. Simulated ideal caches gave a median floor of 1.3x.

| Cause of the 1,297 s above the floor | Share | Detail |
|---|---|---|
| Sectors and twins | 36% | Hits cost more than fetching and evicting |
| Tuned where the pager is cheaper | 27% | Tuned lost by a quarter in 17 of the 39 phases that ended untuned, and won in 3. An ideal pager would serve all 13 that tuning hurt most |
| Moving and mapping bytes | 23% | 3.5 times the floor's price |
| Polling | 11% | Inflated by the crowding |
| Planned buffers and slices | 3% | |

**Wrong guess:** that the programs move too many bytes. They read 240 GB where 186 must be read, and wrote 133 for 126.

| Experiment | Result |
|---|---|
| The better of tuned and untuned in each phase | The median falls from 3.4x to 3.0x |
| Replaying those choices on another seed | `audience-reach` from over 85 s to 23, `seller-trust` from 17-48 to 14, `basket-affinity` from 27-40 to 19, `customer-dedup` from 49-59 to 40 |
| Making that switch by trials | Failed: it helped 6 of 15 programs, and doubled `mule_rank` |
| Gathering first, by hand, and running the body on copies | `customer-dedup`'s `match` from 23-28 s to 13-16. No gain for `referral_network` |
| A coherent tier whose batches hold slots | Only 1.3 to 1.8 times better than sectors |
| A packed tier, as twice the budget | 21% fewer random accesses: not worth it |

A random read cost 19-24 ns as planned, and 239-283 ns in general code. An update cost 80-101 ns against 334-408.

What came of it: [planning from simulated misses](plan-from-misses.md), and [the end of the trials](escape-from-a-crawl.md).

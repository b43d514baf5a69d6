# Ten more programs, and what their first run showed

**The question.** `bench/unseen` had guided the work on cliffs and on the general tier, and its median had fallen from 6.8x to about 3.4x. Did that carry over to programs that nobody had studied?

**It did not.** [Ten new ones](../bench/first-runs/README.md) ran once each on a quiet machine, at 4 GiB with 8% local and 4 threads, four at a time. Every run that ended was right.

| | e301a37: all-local, far, s | Slowdown | 44a6401d | Slowdown |
|---|---|---|---|---|
| `audience-reach` | 6.5, 29.2 | 4.5 | 6.7, 49.6 | 7.5 |
| `basket-affinity` | 7.4, 20.0 | 2.7 | 6.9, 24.9 | 3.6 |
| `call-rating` | 4.6, 18.9 | 4.1 | 4.2, 19.4 | 4.6 |
| `click-sessions` | 2.2, 11.7 | 5.4 | 2.1, 12.2 | 5.7 |
| `customer-dedup` | 7.8, 30.9 | 4.0 | 7.9, 46.9 | 5.9 |
| `fraud-rings` | 6.8, 32.9 | 4.8 | 7.5, over 75.0 | over 10.0 |
| `order-revenue` | 5.2, 16.5 | 3.2 | 5.8, 15.8 | 2.7 |
| `seller-trust` | 8.7, 26.9 | 3.1 | 6.0, 20.0 | 3.3 |
| `stock-ledger` | 5.1, over 51.0 | over 10.0 | 5.6, over 56.0 | over 10.0 |
| `trade-marks` | 3.3, 7.3 | 2.2 | 3.4, 8.7 | 2.5 |
| Median | | 4.0 | | **5.2** |

Four were a quarter slower or more than before the pager and the tier were rebuilt. The mark is a median of 3x, with all within 10x.

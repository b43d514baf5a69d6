# Five programs' first runs

Programs that Farside was improved on say little of the next user's. So [these five](../bench/programs/README.md#second-runs) were written without reading the pass, and were kept from those who changed it.

At 12168ca7, by the rules of `bench/slowdown`: 4 GiB, 8% local, 4 threads, 4 lenders. One run each, three at a time on 32 cores that had one other small job. Each run that ended was right.

| Program | All local | Far | Slowdown | |
|---|---|---|---|---|
| `citation-hits` | 19.0 s | 28.1 s | 1.48x | |
| `supplier-exposure` | 18.2 s | 57.4 s | 3.15x | |
| `invoice-match` | 15.8 s | 50.8 s | 3.21x | Lenders took 3.5 times the local job's processor time |
| `churn-features` | 10.8 s | stopped at 108 s | over 10x | It warned, and put half of the delay on looking ahead in a loop of rayon's |
| `meter-billing` | 24.4 s | failed | | It thrashed, and was then refused 2 MiB by lenders that were sized for its stock peak. stb_ds does not check for that, and crashed |

So the median is 3.2x, where the aim is 2.5x, and two of five do not end. They were not run on an earlier commit, so this shows no gain or loss.
`meter-billing` makes millions of small, growing arrays. Its refusal was [a third rounding, and the rest room that those had outgrown](bugs/rounded-sizes-break-the-sizing-rule.md#a-class-for-a-header).

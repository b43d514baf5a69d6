# Records that show a regression

`top_items` once went from 3.9 to 9.3 GB fetched, and nobody knew which commit had done it: the tests ask only for the right answer.
[`bench/regress`](../bench/regress) runs the core jobs and the corpus through `bench/slowdown`, and compares each with a row of a CSV file in the repository.

- **A row for each program, with its commit.** A change that moves a figure shows in its own diff, and shards can record side by side.
- **Times are recorded as slowdowns** against the all-local run of the same minute, and only at full size. The quick form compares counts alone.
- **A program that fails is recorded as failing**, so that only a new failure is a regression. Wrong output can never be recorded.
- **Nothing is run again to see whether it passes.** A figure must instead differ both by a factor and by an amount, since small counts vary manyfold.

The first quick size was 512 MiB with 82 MiB local. Two of the first fifteen programs, `arg_sort` and `card_totals`, gave no figures there, so it is 640 MiB with 160 local.

## How much the counts vary

The guess was that counts hardly vary, and the first tolerances were 1.5 for bytes and 2 for the rest. That was wrong. Thirteen programs were built, tuned
and run twice with the same tools and seed, on two busy machines. These were the widest gaps:

| Figure | Program | One run | The other | Tolerance now |
|---|---|---|---|---|
| Bytes fetched | `rollup` | 3.6 GB | 5.0 GB | 2x and 64 MiB |
| Bytes written | `rollup` | 2.2 GB | 3.6 GB | 2x and 64 MiB |
| Faults | `brandes` | 537 | 28,458 | 3x and 40,000 |
| Fetch rounds | `brandes` | 2,912 | 37,040 | 3x and 40,000 |
| Misses | `batch_join` | 17,578 | 26,365 | 3x and 40,000 |

The governor's timed trials are not the cause: with `--governor off`, three runs of `rollup` fetched 4.0 to 6.5 GB. One thread in place of two steadied
three of five programs to within 6% of their bytes, but not `rollup` or `brandes`; and it would hide every regression in what threads share, so the form keeps two.

So the quick form sees a cliff, such as that of `top_items`, and does not see a loss of a third. That takes the full form, whose mark is a slowdown 1.25 times the
recorded one. **No full record has been made yet**, so that mark is a guess.

## The first record

The quick form was recorded on 7561b54, in two shards of four cores each, and took 22 minutes. 76 of the 78 programs finish; `card_totals` and `components`
thrash for more than the 120 s allowed. `merge_maps` did so too on 575330c, so it may come and go. `two_steps` was refused the memory for a vector that had doubled,
so the form now has six lenders and not four. The record has not yet been compared with a second run.

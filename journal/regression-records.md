# Records that show a regression

`top_items` once went from 3.9 to 9.3 GB fetched, and nobody knew which commit had done it: the tests ask only for the right answer.
[`bench/regress`](../bench/regress) runs the core jobs and the corpus through `bench/slowdown`, and compares each with a row of a CSV file in the repository.

- **A row for each program, with its commit.** A change that moves a figure shows in its own diff, and shards can record side by side.
- **Times are recorded as slowdowns** against the all-local run of the same minute, and only at full size. The quick form compares counts alone.
- **A program that fails is recorded as failing**, so that only a new failure is a regression. Wrong output can never be recorded.
- **Nothing is run again to see whether it passes.** A figure must instead differ both by a factor and by an amount, since small counts vary manyfold.

The first quick size was 512 MiB with 82 MiB local. Two of the first fifteen programs, `arg_sort` and `card_totals`, gave no figures there, so it is 640 MiB with 160 local.

# A long sweep never left page faults, and was never recorded there

**Status:** mended in part.

- **Found by:** a test from outside, and a night on separate machines.
- **How it showed:** with `--learn-from`, every sweep of a large table went by page faults, unrecorded, so each night tried again: `rollup` took 51 s for 12. Without the option, two of its loops left their plans for good: 410 s for 150.
- **Cause:** the original version of a plain sweep has no polls, so it reported once, at its end. A report of over 100 ms was taken for time spent elsewhere, and dropped. And one report with 100 ms in the runtime could move a nest.
- **Fix:** a sweep that relies on its plan keeps its frame on page faults, so it polls, and can return at any iteration. Any other original version that has run for long without a poll has its next entries timed, and those stretches count.
  No single report moves a nest, and [every verdict expires](../every-verdict-expires.md).
- **Tests:** `a_long_sweep_gives_up_its_try_of_page_faults_half_way_and_records_it`, `a_sweep_that_has_left_its_plan_keeps_its_frame_and_so_its_polls`, `no_single_report_moves_a_nest`.
- **Cost:** on page faults, such a sweep runs the strips of its planned version, and not the original code. After a stretch of over 100 ms, a thread reads the clock at its next 2,048 entries of that loop.

## What is left

A later test from outside saw a third night stay on page faults in 2 runs of 18, at 00305f5f, and once at 01e3fd62: 8.9 GB came by faults, and it took 5 s for 3. No first or second night did.
In those runs the plan had measured 27 to 33 ns an iteration, against the usual 19, and the record had page faults at 51.
The guess is one bad moment, after which the loop [ends before its term of 6.4 s does](../every-verdict-expires.md#what-is-left). That was not confirmed, and no cure was tried. `short-loop-stays-on-page-faults` repeats the nights.

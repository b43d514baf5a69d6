# A long sweep never left page faults, and was never recorded there

**Status:** mended.

- **Found by:** a test from outside, and a night on separate machines.
- **How it showed:** with `--learn-from`, every sweep of a large table went by page faults, unrecorded, so each night tried again: `rollup` took 51 s for 12. Without the option, two of its loops left their plans for good: 410 s for 150.
- **Cause:** the original version of a plain sweep has no polls, so it reported once, at its end. A report of over 100 ms was taken for time spent elsewhere, and dropped. And one report with 100 ms in the runtime could move a nest.
- **Fix:** a sweep that relies on its plan keeps its frame on page faults, so it polls, and can return at any iteration. Any other original version that has run for long without a poll has its next entries timed, and those stretches count.
  No single report moves a nest, and [every verdict expires](../every-verdict-expires.md).
- **Tests:** `a_long_sweep_gives_up_its_try_of_page_faults_half_way_and_records_it`, `a_sweep_that_has_left_its_plan_keeps_its_frame_and_so_its_polls`, `no_single_report_moves_a_nest`.
- **Cost:** on page faults, such a sweep runs the strips of its planned version, and not the original code. After a stretch of over 100 ms, a thread reads the clock at its next 2,048 entries of that loop.

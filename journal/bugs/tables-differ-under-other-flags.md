# A table that is computed from constants differed in a last bit

**Status:** mended, and [with `-flto=thin`](users-lto-folds-otherwise.md) and [in coroutines](table-in-a-coroutine-differs.md) too.

- **Found by:** a tester of [the fix](settled-multiply-add-differs-from-stock.md) for computed tables.
- **How it showed:** under `-fno-vectorize` or `-O1 -funroll-loops`, `-1 + i * .1` gave another last bit than the stock build once tuned. So did a table of which the stock
  compiler computes only the last few entries, at plain `-O2`: about 4% of generated tables.
- **Cause:** a trial compilation guessed the stock passes, and gave one verdict for all rounds of a loop. The calls that it left open were then folded, or not, by ours.
- **Fix:** the trial is gone, and with it the rules that five earlier pages added to it. No call is left open. `farside-cc` records the flags that choose passes, and
  [clang's own remaining passes](../../crates/pass/src/settle/folded.rs) are run again on each file, with and without folding. A function that differs between the two
  is tuned from the stock compiler's optimised IR. A file with such arithmetic that was built with `-mllvm` or a plugin keeps its machine code, and `explain` says so.
- **Test:** `tables_that_the_compiler_computes_in_part…` in `tests/e2e/tests/toolchain/relinking.rs`, and the tables of the differential fuzzer; both seen to fail without the fix.
- **Cost:** a second link runs the last third of the optimiser two or three times over functions with such arithmetic. A `main` with a folded table and three far loops was
  still served by its sections, with under 0.3% of its bytes fetched by faults; but it took 1.4 times as long at `-O2`, and 2.2 times at `-O3 -march=native`, as its
  loops were unrolled already. No function of the C and C++ jobs in `bench/` is affected.
- **Attempts to break it:** its author's 6,750 generated tables under 15 sets of flags matched the stock build, untuned and tuned.
  A tester's notes: 48 generated C++ programs of 30 tables each (three types, templates, static initialisers, pragmas, OpenMP, two files) under twelve sets of flags
  matched the stock build to the bit, untuned and tuned. So did about 50 public benchmarks under two sets of flags, and six larger applications; four of those were
  compared with the earlier release, and kept their sections.

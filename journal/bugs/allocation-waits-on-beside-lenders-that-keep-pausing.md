# An allocation waits on and on beside slow lenders that keep pausing

**Status:** open. Its reproducer is `tests/bugs/allocation-waits-on-beside-lenders-that-keep-pausing`.

**Found by:** a test from outside of [the waits that count bytes](../store-waits-count-bytes.md).

**HANG** (no end was seen), and a regression of 8c5ffe6f. It needs slow links and a fault that recurs.

**The promise.** journal/store-waits-count-bytes.md: "tries that bring the same bytes again prolong nothing". Promises 5 and 19: an allocation without room is refused.

**How it shows.** Four full lenders are joined by two at 300 KiB/s, which pause for 1.5 s in every 7.5 or 21.5 s. The job, with `--unreachable-timeout=15s`, asks for 240 MiB.
At b145d9d3 that is refused after 242, 244 and 247 s. At fc201391 it had no answer when four runs were ended, after 310 to 490 s, and the old lenders had lost at most 12 MiB in all. Without pauses it is granted after 271 s.
Those figures come from the script of which `case.py` is a tidied copy; only `run`'s control has been run in this form.

**The likely cause** (by reading). `follow_steps` in `crates/store/src/protocol/coordinator/rearranging.rs` sets `reservation.began = now` whenever the lenders' `arrived_bytes` grow.
That count (`count_arrival`, `crates/lender/src/ledger/pulls.rs`) includes pulls that are then thrown away, so `is_overdue` never holds. A later `began` also lifts `at >= reservation.began` in `has_failed`, so eight fruitless rounds need not be final.

**A cure.** Have a lender take a copy's `arrived_bytes` off its total when that is dropped incomplete: `Progress` keeps the highest count. It should be held per round, lest a new round wait out an old mark.

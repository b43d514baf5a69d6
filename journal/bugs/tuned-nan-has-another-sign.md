# A tuned job printed `nan` for `-nan`, and differently in each run

**Status:** mended in part. Runs repeat, and [follow the stock build's main loop](../nans-follow-the-stock-loop.md). Its tails, which choose otherwise, are open: `tests/bugs/tuned-nan-has-another-sign`.
The one exact cure [was built, and made plain jobs crawl](../nans-follow-the-stock-loop.md#keeping-the-stock-code-where-its-copies-disagree).

- **Found by:** a test from outside.
- **How it showed:** in `out[i] = a[i] + b[i]`, with `NAN` in one column and `0.0 / 0.0` in the other, about 2,100 of 4,000,000 rows differed from the stock build's. The count changed from run to run.
- **Cause:** of two NaNs, x86 returns the first. LLVM swaps the operands of sums and products, in its passes and in its register allocator, and not alike in each version of a loop. The governor chooses versions by the clock.
- **No exact cure:** at `-O2` the stock build's own vector loop gives the second NaN, and its tail the first. Only its machine code has its choices, so no sum of two unknown numbers could be tuned.
- **Fix:** in a rewritten function, and whatever may be inlined into it, [the first operand wins](../../crates/pass/src/settle/operand_order.rs). An operation with one operand that cannot be a NaN is left alone.

  | Option | Outcome |
  |---|---|
  | Assembly from the start | Not built: no loop would be vectorised or unrolled |
  | Assembly only after optimising | Not built: the passes have swapped some operands by then |
  | Test each result for a NaN, and choose | Not built: a comparison and a blend in every sum |
  | Give all NaNs one sign when they are stored | Not built: it changes results where only one kind of NaN occurs |
  | A call that LLVM knows only the vector forms of, which becomes assembly afterwards | **Chosen.** Its name makes it count as one instruction |

- **Test:** `all_versions_of_a_loop_choose_alike_between_two_nans` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost** of that first fix: where two kinds of NaN meet, **more rows could differ from the stock build than before**, even in a local run: 2,133,333 in that case, as the stock vector loop takes the second. With one kind, we took all bits to be the stock build's, [which was wrong](lone-nan-changes-sign-in-a-negated-product.md).
  A load is no longer part of the instruction. User seconds for 400 million local steps, three runs each on a crowded machine ([the jobs](../tuned-frames-on-fibers.md#numbers) showed no change):

  | Loop | Before | After |
  |---|---|---|
  | `o[i] = a[i] + b[i]` | 0.17, 0.16, 0.19 | 0.15, 0.15, 0.14 |
  | `s += a[i] * b[i]` | 0.38, 0.38, 0.38 | 0.38, 0.38, 0.38 |
  | `s += a[x[i]]` | 0.38, 0.40, 0.42 | 0.46, 0.42, 0.39 |
  | `o[i] += k * a[x[i]]` | 0.51, 0.91, 0.94 | 0.95, 0.96, 0.86 |

- **Rare kinds:** atomic sums, `-frounding-math`, `_Float16` and `__float128` were [mended later](#the-assembler-swaps-operands-too). x87 chooses by value, so `long double` needs nothing.

## Attempts to break it

Random programs of ten loops each ran locally, as planned and in the general version. Four of twelve differed, all with FMA. Two causes were new with the fix, and showed with **one** kind of NaN:

| Loop, in 2,000,003 rows | Rows with `-nan`: stock and 902e5cdf | With the fix | Cause |
|---|---|---|---|
| `1 - b[x] * a[i]` | 0 | 106 to 172, as planned | A resumed iteration loads the negation from the stack, so it was not fused |
| `a[i] * a[x] - k` | 2,000,003 | 0, even locally | The stock build negates `k` before the loop, and it was fused |

Each fused operation now notes, before any rewriting, which negations lie in its block. To note that before inlining would be closer to the stock build, but LLVM may swap the operands meanwhile.
The test is `a_fused_subtraction_gives_a_nan_the_stock_builds_sign…`, whose program was seen to differ without this.

## The assembler swaps operands too

One of 25 programs still differed, even between two planned runs. Its loop `out[i] += fmin(a[i], 2) + (a[i] + c[i])` gave `-nan` in 428,572 rows locally, 571,039 as planned and 570,978 in the general version.

- **Wrong guess:** under `-flto` the loop is vectorised before tuning, and canonicalising swaps a sum's operands in the vector body but not in its tail. It does, but alike in all versions, and each gives its tail the same rows.
- **Cause:** the last IR had the same order everywhere, and the machine code did not. LLVM's assembler turns `vaddpd %ymm8, %ymm0, %ymm0` into `vaddpd %ymm0, %ymm8, %ymm0`, which is a byte shorter, even in inline assembly.
  So the register allocator decided again. `-flto` only unrolled the loop enough to reach the upper eight registers; any loop with AVX could.
- **Fix:** the instruction names its encoding, `{vex3}` or `{evex}`, which the assembler then keeps.
- **The rare kinds** differed too when tried: 1,706,670 against 1,706,525 rows under `-frounding-math`, and 640,002 against 640,267 for `__float128`. They are no single instruction, so each now moves to a function of its own that no pass changes.
  Its copies have the same machine code by construction. That costs a call for each such sum in a rewritten function, which was not timed. Atomic sums and `_Float16` did not differ in that program, and are treated alike.
- **Tests:** `all_versions_choose_alike_between_two_nans_in_any_register` and `…_in_rare_kinds_of_arithmetic`. Both programs were seen to differ without the fix.

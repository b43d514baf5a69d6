# With one kind of NaN, a negated product gave it the other sign

**Status:** mended, but for some rare forms.

- **Found by:** a test from outside. It is in b145d9d3 too.
- **How it showed:** with `NAN` in a column, a tuned `out[i] -= k * a[i] * b[i]` gave `-nan` in each such row, and the stock build `nan`. `-(a[i] * a[i])` differed too.
- **Cause:** a negation changes a NaN's sign, and a subtraction does not. So it matters which negations become instructions, and we chose otherwise than the stock build in four ways.

  | Cause | Fix |
  |---|---|
  | LLVM's passes move a negation into a product, and its code generator takes it out again. It could not once our products were assembly | [The same folds](../../crates/pass/src/settle/negations.rs) are made just before the rewriting |
  | We split `a * b + c` early, so those passes saw two steps which only the stock code generator sees. In `-k - a * b` they took in the other negation | The folds are made at the split too |
  | In `a * -a` both operands had the same sources, so the stock order was a tie | A negation is a source of its own, and weighs most |
  | At `-O0` every negation is an instruction, and `-1 * a` is a product. We optimise such code | Its negations are opaque calls during the passes, and lie between empty assembly afterwards. A negative factor becomes such a negation |

- **Attempts,** measured on random programs of 24 loops with negations and one kind of NaN:

  | Attempt | Loops that differ from the stock build |
  |---|---|
  | The first and third fix | Of 192 at `-O2` and `-O3 -march=native`, 2 against 6. But of 96 at `-O0`, 20 against 20, some of them new: the passes dropped the note that a negation must stay |
  | Opaque negations at `-O0` | 2 of 144 there, both with `-1 *` |
  | More programs at `-O2` and `-O3` | 2 of 576, which showed the second cause |
  | All four, on new programs at `-O0`, `-O1`, `-O2`, with `-mfma` and with `-flto=thin` | **1 of 360, against 16** |
  | Make every negation opaque | Not built: under `-flto` and in Rust the stock build inlines and folds after the bitcode that we have |

- **Test:** `a_lone_nan_in_a_negated_product…` in `tests/e2e/tests/tuning/sameness.rs`. Six of its loops were seen to differ at `-O2` without this.
- **Cost:** optimised code has the same instructions or fewer. Tuned `-O0` code keeps its `xorpd`s, and a module of it with a negation is compiled once more during tuning. Neither was timed.
- **What is left:**
  - [Beside a constant](#a-negation-beside-a-constant), the rows for which the stock build differs from its own main loop, and one random loop in 672.
  - A negation makes a second kind of NaN. Where that meets the first, [the limits for two kinds](../nans-follow-the-stock-loop.md#what-is-left) hold.
  - By reading: at `-O0`, a -1 that comes from a variable or an argument can still make a negation of a product.

## A negation beside a constant

- **Found by:** the random programs above.
- **How it showed:** with a NaN in `b`, a tuned `out[i] = -3 / a[i] * -b[i]` gave `-nan` in each such row, and the stock build in none. Other loops differed the other way.
- **Cause:** the code generator negates the constant in place of `b`, but only if nothing else in the block uses that constant. So it does in a vector loop and in a tail, and not in an unrolled loop.
  No rule on the IR can tell, and a rewritten loop is unrolled otherwise.
- **Fix:** [the stock build's assembly is asked](../../crates/pass/src/stock_order/negations.rs), as it is for [two NaNs](../nans-follow-the-stock-loop.md): has the product's main loop an `xor` on one of its lines?
  The answer is a note on the negation. In a rewritten function, one that was kept lies between empty assembly. One that was absorbed becomes "negate unless it is a NaN".

  | Option for an absorbed one | Verdict |
  |---|---|
  | Negate the constant at once, when the assembly is read | Not built. Functions that are never rewritten would change too, in the copies that are right today |
  | Negate the constant just before the rewriting | Not built. The plan names instructions by their places |
  | One note to drop the negation, and one to negate the constant | Not built. If a pass dropped only one, every number would have the wrong sign |
  | Multiply by -1, in assembly | Not built. That flushes a denormal number if the program has asked for that of results alone |
  | **A comparison and a selection** | Chosen. A lost note leaves the old behaviour, and no number but a NaN can change |

- **Measured** on 28 new random programs of 24 loops, each with a constant, a negation and one kind of NaN. The flags were `-O1`, `-O2`, `-O3` with AVX2 or `-march=native`, `-Os`, `-mfma`, `-fno-vectorize` and `-flto=thin`.
  **41 of the 672 loops differed before, and one does now:** `out[i] += (-a[i] / b[at[i]]) / (c[i] / -3)`, at `-O3 -march=native`. It did before too, and was not looked into. These runs were local.
- **Test:** three more loops in `a_lone_nan_in_a_negated_product…`. Two were seen to differ without the fix, one each way.
- **Cost:** that comparison and selection, in a rewritten loop that has such a negation. A module with one is compiled once more during tuning. Neither was timed.

**That fix made a new wrong sign,** which a test from outside found: `exp(-fabs(a) / (2 * b))` lost its NaN's sign in every row. A negated `fabs` is one `or`, and the search knew only `xor`, so the negation passed for absorbed.
An `or` now counts too. The test has two more loops, which differed without that.

## What is left

The same test from outside found two loops that differ in all rows with a NaN, both before and after the fix. `tuned-negation-meets-a-constant` has them. No cure was tried.

- In a product of `long double`s, as x87 code is not read.
- In an inner loop of three rounds, which the stock build unrolls whole. The cause was not traced.

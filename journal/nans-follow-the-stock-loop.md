# Two NaNs give what the stock build's main loop gives

**Problem.** Of two NaNs, an x86 instruction returns its first operand. [To make runs repeat](bugs/tuned-nan-has-another-sign.md), every version of a loop was given one order: that of our canonical IR.
A test from outside then found 2,133,333 of 4 million rows unlike the stock build's in `out[i] = a[i] + b[i]`, against 2,067 at 902e5cdf. Of the 17 loops in `nan_orders.c`, 8 differed in every row at `-O2`.

The stock order is in no IR. With SSE that loop loads both operands and the two-address pass swaps them; with AVX it folds the second load and does not. Only machine code has the answer.

## The options

| Option | Verdict |
|---|---|
| Go back to LLVM's free choice in each version | Mostly the stock order, as the same heuristics run. But runs do not repeat |
| A rule, such as "the later load wins without AVX" | Not built: it fits one program |
| Disassemble the user's own file, and match by its line table | Not built: a macro or `a * b + c` gives many operations one place, and there may be no lines |
| Compile once with `fsub` for each `fadd` | Not built: that changes the register allocation which we want to read |
| Pin the order in all code, and not only where there are versions | Not built: no load could be folded in any floating-point code that tuning leaves alone |
| **Replay the stock passes and code generator on a copy with a line for each instruction, and follow each operand back through the assembly** | Chosen |

[The result](../crates/pass/src/stock_order/mod.rs) is a note on each operation. Where the stock build has several instructions for one, the deepest loop that takes the most numbers in a round decides, by a vote.

**Carrying the note.** Canonicalising swaps operands in place, and keeps metadata as it is. So during those passes one operand goes through a call whose name holds the note. Only operations with a note get one:
where the stock build has made a subtraction of `1 - a * b`, LLVM must still be free to do so, or a lone NaN would change its sign.

## What failed

The measure is random loops of up to eight operands, twenty to a program, at `-O1`, `-O2` and `-O3` with AVX2, in which every number is a NaN.

| Attempt | Loops that differ from the stock build | Why |
|---|---|---|
| The code generator in our own process | 6 of 180, and 902e5cdf had 6 | A load that was folded and unfolded again has no line, and the assembly shows its neighbour's |
| Such loads as weak evidence, and lost lines restored from operands | 4 of 360, and 902e5cdf had 6 | LLVM gives line 0 to whatever it sinks past a branch. If the loads sink too, nothing is left to match |
| `clang -S` with `-pick-merged-source-locations` and `-use-unknown-locations` | **2 of 600** | Both options are global, hence the process. It deleted both of those repairs |

Three smaller lessons: the call that LLVM adds for `sqrt` takes the next instruction's line, so a source also says whether it is a load. A load that is hoisted loses its line, so "comes from outside the loop" is evidence too.
And at `-O0` a negation is an instruction of its own, which changes a NaN's sign.

## What it costs

- A module with such sums or products is optimised and compiled once more during tuning. For `nan_orders.c` that was lost in the noise: 3.0 processor seconds against 3.2. Other modules pay nothing.
- The loops have the same instructions with other operands: 16,568 in the tuned `nan_orders.c`, against 16,598. Three local runs of each on a crowded machine took 0.70, 0.54 and 0.50 s, against 0.64, 0.49 and 0.59.

**Tests:** `two_nans_give_what_the_stock_builds_main_loop_gives…` in `tests/e2e/tests/tuning/sameness.rs`, for C and Rust. Both programs were seen to differ without this.
By hand, `nan_orders.c` also agreed at `-O1`, `-Os`, with a full `-flto` and under `-frounding-math`.

## Keeping the stock code where its copies disagree

In the stock build a row's sign depends on the copy that computes it, and so on the number of rows and on whether the arrays overlap. Only the stock machine code has all of that, as its choices come from the registers of the whole function.
So the last cure is to keep that code. **It was built in da5a1857, and reverted.** A function was frozen, and given the stock passes alone, if the assembly showed both orders for one of its operations.

It works: `tuned-nan-has-another-sign` passed. `pagerank` and `rollup` have no such function, and of the corpus's 49 programs in C and C++ only `wide_table` has one. But `out[i] = a[i] + b[i]` at `-O2` is enough, and every loop in its function then loses its plan.
These jobs have no NaN at all. Runs alternate, with four lenders on four cores.

| Job | Without | With the cure |
|---|---|---|
| That sum, a gather and a scatter, all inlined into `main`; 320 MiB in 64 | 0.49, 0.51, 0.57 s; 42 faults | **All stopped after 20 s,** at 134,000 to 145,000 faults |
| That sum alone in its function, eight times | 1.29, 1.16, 1.15 s; 1,146 MiB fetched | 1.32, 1.06, 1.17 s; 2,194 MiB |
| `wide_table`, 640 MB in 160 MiB | 5.5, 6.0, 5.0 s | 5.1, 4.5, 4.6 s |

A plain job would crawl for the sign of a NaN that it does not have. The narrower ways were not built:

| Way | Why not |
|---|---|
| Freeze only functions that do nothing but sweep | They fetch twice as much, by the second row, and all others keep the bug |
| Move the loop to a function of its own, and freeze that | It gets other registers, and so other choices than the stock build's |
| Go to the stock code once two NaNs meet | It cannot be entered in the middle of a loop, and to begin anew shifts the tail or repeats stores |
| Work out which copy the stock build would run for each row | That is its vectoriser's and unroller's control flow, with the tests for overlap, in every version of each loop. It is a redesign |

## What is left

- The stock build's other copies of an operation can choose otherwise: a vector loop's tail, its scalar stand-in for arrays that overlap, or some rounds of an unrolled loop. The last was one of the two in 600.
- Lanes are not followed. Where unlike operations of one expression share a vector instruction, some get no note, and their first operand wins. That was the other.
- Sums of `_Float16` and `__float128`, and atomic ones, get no note.

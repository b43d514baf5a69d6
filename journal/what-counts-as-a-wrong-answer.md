# What counts as a wrong answer

**This rule is withdrawn.** A result is right if it is that of the user's own stock build, and these five are bugs again. [Their pages](bugs.md) say what became of each.

## The problem

Much work had gone into matching one stock build bit for bit, where the stock tools differ among themselves. Five open bugs had no exact fix short of never tuning a recursion,
or replaying rustc's own inlining. A review proposed a rule: **a result is right if the language allows it and some stock setting gives it.**

A second reader ran the review's comparisons again, with the same outcome. They then tried, for each entry, to get a result from Farside that breaks the rule. The reproducers are in `tests/bugs` at e301a37.

## The verdicts

### Rust's `powf`: holds

Rust documents its precision as unspecified. Each figure is the end of a sum over the bits of 500,000 results, computed in another crate.

| | `-O` | `-Clto=thin` or `fat` | `fat`, inlining threshold 3000 | Untuned | Tuned |
|---|---|---|---|---|---|
| `powf(x, -1.)` | 867 | 838 | 838 | 838 | 838 |
| `powf(x, 2.)` | 879 | 905 | 905 | 905 | 905 |
| `powf(x, -1.)` in a large function | 867 | 867 | 838 | 867 | **838** |

The review said to compare with `-Clto=thin`. That is too narrow: tuning inlines larger functions, and then agrees only with a stock build that does so too.
What Rust does specify (`a * b - c`, division, `mul_add`) had the same bits in every build, with `-Ctarget-cpu=native`.

### A recursion on a fiber: holds

No standard gives a frame's size. A level took 112 bytes under clang's `-O2`, and 336 once tuned. gcc's `-O2` gives 336, and so does clang with an inlining threshold of 3000.
We enlarged the inlined buffer to 400, 2,000 and 60,000 bytes, to get a frame that no stock compiler makes. Tuning then left it out, and a level stayed at 112.

A fiber without a guard page overflows in silence, as under any other compiler. So docs/limits.md says to give it one.

### A program's own guard on its stack: holds, with other evidence

| Build | Depth at which the guard trips, to within 500 |
|---|---|
| clang `-O2`, and untuned | 197,000 |
| clang `-O0 -fstack-protector-all` | 79,000 |
| Tuned | **56,000** |
| clang `-O0 -fsanitize=undefined` | 21,000 |

The review's setting, the second row, does not cover depths from 56,000 to 79,000. The last does. The program's own message says what happened.

### Threads that run on after an exit: did not hold, and was mended

A thread that only commits is right: the stock program does that too when `strace` delays its exiting thread. But our exit was not merely slow. It ignored signals, disarmed timers and closed pipes first.
So a thread could survive `raise(SIGUSR1)` or a broken pipe, and then commit, which no delay gives. [That is mended](bugs/thread-outlives-its-fatal-signal.md).

### A debugger's old values: holds, but not by the rule's second half

At `-O2` the stock compiler keeps a sum in a register, and gdb reads the old one. That is one word. We showed old values on 530 of the 1,024 pages that gdb could read, for stores that no stock compiler delays.
So the argument rests on its other part: what a debugger reads is no result of the program. We checked every word of those pages, and each held a value that the program had once stored there.
gdb warns that it has declined our script, which hides them.

## The decision

All five left the open bugs for [one paragraph](../docs/reference/limits/builds.md#what-can-differ-from-your-stock-build). Two more would have met the rule, and were mended all the same:
[the rounding mode](driver-arithmetic-stays-in-its-file.md), whose fix deleted code, and [the mixed link](bugs/lto-beside-plain-files-reorders-constructors.md).

# Floating-point arithmetic stays in its file

## The problem

LLVM merges, moves and folds the arithmetic that it can see, as if the rounding mode never changed. Without `-flto` it sees one file, so a program that
sets the mode between two calls of another file's `ratio` gets two divisions. Tuning inlined `ratio` and kept one, and an interval had no width.
C allows that without `FENV_ACCESS`, and the stock `-flto` does it too. But this user had not asked for `-flto`.

## The options

| Option | Outcome |
|---|---|
| Keep files apart if some object calls `fesetround` | Built. It missed [libraries](bugs/rounding-mode-set-by-a-shared-library-is-lost.md), [theirs](bugs/rounding-mode-set-by-an-indirect-library-is-lost.md), and [instructions](bugs/rounding-mode-set-by-assembly-is-lost.md) |
| Search all code for bytes that might set the mode | Built. It cannot see a library that is replaced or preloaded after the tuning |
| Also check the mode after each direct call of a library | Built. It [missed](bugs/later-librarys-rounding-mode-is-lost.md) calls through pointers, tail calls, callbacks and the flags |
| Keep apart only where there are two files | Not enough. ThinLTO also makes a lone file's functions private, and then folds `third(1)` into a function that is never inlined |
| **Always keep apart each file that has such numbers** | Chosen. It asks nothing about other code, so nothing can be missed |

The search, the checks and the rule for `-ffast-math` beside strict files are deleted. A program that e301a37 tuned with that licence calls `farside_check_rounding` at its start,
which now ends it with status 78 and says to tune again. Files that are built with `-flto` are inlined as before.

## What it costs a program of many files

We linked igraph 1.0.1, a library of C and C++ whose vectors, heaps and algorithms are in separate files, with a small driver. That builds a skewed, weighted graph of 300,000 vertices and
2.4 million edges (193 MiB at its peak), and runs `igraph_strength`, Dijkstra's search and PageRank. It was tuned on 40,000 vertices and another seed. Runs alternate, on five cores of an
overloaded machine, and each printed the untuned build's bits.

| | Inlined between files (e301a37) | Kept apart |
|---|---|---|
| Seconds, all local | 2.57, 2.54, 2.17 | 2.15, 2.87, 2.34 |
| Seconds, in 128 MiB | 14.2, 44.1, 17.1 | 4.9, 5.9, 5.2 |
| of which the search | 11.4, 41.0, 13.6 | 2.3, 2.8, 2.4 |
| of which PageRank | 1.8, 2.0, 2.2 | 1.8, 2.3, 1.9 |
| Faults | 105,000 to 337,000 | 12,700 to 14,700 |
| GB fetched | 3.5 to 6.8 | 2.2 |
| Seconds to tune, once | 28 | 27 |

In an earlier series, with even more load, the far runs took 46, 128 and 20 s against 11, 9 and 45 s.

We had expected loops that call another file's arithmetic to fall to page faults. Here the search faulted far less when it was kept apart. We did not find out why, so that is this program's luck and no rule.

## What it costs programs of one file

We had also expected no cost to the benchmarks, as none has two C or C++ files. That was wrong. Each has a `double` in its timer, and so now stands alone. ThinLTO then no longer makes its copies of
templates private, and LLVM no longer inlines a large one for having a single caller.

`rollup` and `pagerank` keep their plans. So do 44 of the corpus's 49 programs in C and C++, and four more differ only in the source lines or figures that `farside explain` prints.
**`dijkstra` loses its runahead slice,** as a method of its `priority_queue` stays a call. With `--mb 320` in 96 MiB it took 7.8, 7.9 and 8.2 s, and now takes 21.6, 19.5 and 13.0 s, though it fetches 6 to 10 GB in place of 15.5.

## The cure

A file that stands alone now makes an inline function private if no other file, assembly or option names it. At first only those stayed as they were that might lead to floating-point numbers.
[That was too little](bugs/later-librarys-rounding-mode-is-lost.md): a function of integers can feed its caller's arithmetic. Now a file gets private copies only if LLVM can learn nothing
about any of its floating-point numbers, as when they all come from a clock. A file with other arithmetic keeps the stock build's calls.

`dijkstra` has e301a37's plan again. We compared `farside explain` with e301a37's for the six programs of `bench/programs/unseen` in C and C++, and six more of the corpus, at `--mb 32`.
Eleven have as many sections as before. `ledger_reconcile` has 18 for 14, in loops with under 2% of its far accesses. Nothing was timed, and only `dijkstra` was compared again under the stricter rule.

The rule had also caught Rust's `core`, which formats such numbers, so tuning no longer followed a loop into it: `name_totals` lost one of its 21 sections. Rust's objects are now left out, and it has 21 again.

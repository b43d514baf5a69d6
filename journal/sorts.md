# Sorts: the runtime merges, and the program compares

All of this has since been [deleted](no-stand-ins-for-sorts.md); 1a2f8d8f has the code.

## The problem

Joins sort, and a library's sort sweeps its array once for each level that does not fit. `std::stable_sort` sweeps it for *every* level, and `qsort` sorts wide elements
through pointers, with a page fault for most comparisons. A sort on far memory is bound by its bytes, so the figure to watch is its *sweeps*: how often it writes its array.

**The roofline.** With 8% local, one merge can take all runs at once, so an external sort needs two sweeps. That takes a buffer as large as the array. The libraries
allocate only half of that, and a job that was sized for them must not need more. That makes two and a half.

## What they moved

`tests/programs/sorts`, tuned at 48 MiB and run at 768 MiB on two threads, with 96 MiB local and four lenders. The sweep that makes the input is subtracted.
The machine was crowded, so a run that was stopped shows only a lower bound.

| Sort | Element | Sweeps before | After | Floor |
|---|---|---|---|---|
| `std::stable_sort` | 64 bytes | stopped after 40 s, at 8.6 | **2.4**; the same for 8 bytes | 2.5 |
| The same, depth first alone | 48 bytes with a `std::string` | 44.4, in 28.6 s | **13.8**, in 11.0 s | 2.5 |
| Rust's `sort` | 64 bytes | stopped after 25 s, at 10.0 | **2.4** | 2.5 |
| `qsort`, in a stock program | 64 bytes | stopped after 40 s and 399,000 faults, at 0.9 | **6.0**, with 9,400 faults | 2 |
| `std::sort` | 8, 64 bytes | 7.9, 6.6 | the same | about 6 for its own swaps |
| `sort_unstable` | 64 bytes | 7.3 | the same | about 7 |
| `par_sort_unstable` | 8, 64 bytes | 7.4, 6.1 | the same | about 5 |

The stable sorts write a little under 2.5 because the last lines stay local. The old tuned ones also spent most of their time looking ahead, or in the runtime. The row's two times have other changes between them; its sweeps are the change's own.
On that machine `qsort` now took 5.7 s against 4.5 all-local. `watch_sessions` at 1 GiB, on two threads with 96 MiB, sorted in 4.4 s against 1.9, and took 9.7 s in all against 2.9.
Outside a job the tuned sorts took 1.05 s of processor time before and after, and the stock ones 0.91 (one run each).

On a quiet machine, at 2 GiB with 164 MiB local, four threads, and four lenders on a core each; four such jobs ran side by side. Seconds of the sort alone, in three runs of the new code:

| Sort | 8 bytes | All-local | 64 bytes | All-local |
|---|---|---|---|---|
| `std::stable_sort` | 11.7, 12.1, 10.7 | | 5.7, 5.8, 5.9 | |
| Rust's `sort` | 7.0, 7.4, 7.2 | 3.6 | 5.1, 5.1, 5.3 | 2.7 |
| `std::sort` | not recorded | | 11.8, 11.9, 11.7 | |
| `sort_unstable` | 14.8; two were stopped | 1.8 | 13.8, 13.5, 14.6 | 1.2 |
| `par_sort_unstable` | stopped | 3.5 | stopped | 1.0 |
| `par_sort` | not run | | stopped | 1.7 |

A job was stopped after 16 s. A mistake in that script lost the old code's runs, and the stock C++ and `qsort` ones, so these C++ answers were not checked.
The threads wait for three quarters of the time of a wide stable sort: four lenders' cores take about
2.2 s for its bytes. This was before writes were packed.

## The options

| Option | Verdict |
|---|---|
| A header that `farside-c++` forces in, as in the study: `watch_sessions` 89 s to 32 | An object's machine code is made from the same source as its bitcode, so the untuned build would change. Compiling twice would double the time of a build. Not built |
| Depth first: one comparison in `__stable_sort_adaptive` is changed | It needs to know nothing of elements or iterators. It leaves 1.5 sweeps for each level that does not fit. **Kept for what cannot be copied as bytes** |
| Take the comparator out of the IR, and write the merge ourselves | By the time that we see it, it has been inlined into a dozen loops. Not built |
| **Use the library's own function as the only tool** | Kept. It sorts runs and merges pieces in a private buffer. It also *compares*: it is given copies of two elements, and the runtime looks whether the first has changed. Only the cuts between pieces need that, a few hundred times for each step of megabytes |
| Merge through mapped lines | Each run then needs two lines of 2 MiB, so a thread merges eight runs, not forty. **Kept for `qsort`** |

`qsort` has a design of its own because it serves programs that nobody has built for us. The C standard promises arguments that point into the array, a comparator may `longjmp`, and many
comparators are no order (`a - b` overflows). A tournament over glibc's own halves compares exactly the pairs that glibc does, and merging to a buffer and copying back keeps every
element in the array. That costs two sweeps for each round of merging. It needs one round if the budget has about 400 MiB for each thread that sorts, and mostly two with less.
For elements of over 32 bytes it allocates more than glibc does; if that fails, glibc sorts.

## What went wrong on the way

- **LLVM knows a function's callers.** With one codegen unit it had marked Rust's sort as getting at least 21 elements, and the first design gave it two. No test had failed; reading the IR showed it.
  Up to 32 elements now go to the library's quicksort, as they do in the library.
- **A comparator can change a Rust element,** through a `Cell`, and a copy that is dropped would lose that. rustc's attributes on the quicksort's pivot say both that there is no cell and how wide an element is.
- Rust's sort takes one sweep over sorted input, and ours would take 2.5. So 32 pairs of neighbours are compared first.
- `qsort` at first never engaged: a job rewrites glibc's table of symbols, so a late `dlsym` finds ourselves. Then its buffer was local, 405 MiB in a budget of 96, because the runtime's own `malloc` is.

## Attempts to break it

A tester who had not written the code compared with stock builds, mostly at 64 MiB in a budget of 48. Three things broke. Each has a test in `tests/e2e/tests/tuning/sorts.rs` that failed before its fix.

| What broke | Why | The fix |
|---|---|---|
| **`qsort` changed the order of equal elements** if the lenders had room for one buffer only: half of two million neighbours were swapped | Our buffer took that room. glibc was then refused its own for each part, and silently used its quicksort | The runtime sorts the parts too, in its one buffer. In single runs of processor time, 8, 24 and 64 bytes took no longer, and 1,024 bytes took 0.24 s for 0.18. Allocating ours only after the parts was rejected: what glibc has just freed may be unfit for it |
| **`std::stable_sort` gave a wrong order** if the comparator wrote to a `mutable` member | Such a type is still trivially copyable, and any change of a copy was taken for a move | A change counts only if the same two elements, given the other way round, both stay as they are. Otherwise the elements are put back, equal ones in their first order, and the library sorts at its old speed |
| **A child that a comparator forked crashed** | It did not inherit the private area, and had no way to move elements | It inherits the area, and goes on by page faults |

The second fix [missed a comparator that writes in only one order of its arguments](bugs/stable-sort-takes-a-write-for-a-move.md), and has been replaced.

These held:

- **C++** at `-O2`: padding, `long double`, tuples, 37 bytes packed, alignments of 256 and 8,192, pointers to self, short strings, a constant length, comparators that allocate or sort again, a signal every 500 µs, twelve threads, and
  atomic and scattered updates around the sorts. Five of those also at `-O0`, at `-O1` with thin LTO and assertions, and at `-O3` with full LTO.
- **Rust** with fat LTO and one codegen unit: constant lengths, enums, padding, packed, over-aligned, zero-sized and 5 KiB elements, atomics and `RefCell`. Six of those also with thin LTO and `panic=abort`, and at levels 1 and 2 with debug assertions.
- **`qsort`** of unaligned elements from 37 bytes to a third of the array, and with a comparator that calls `longjmp`, or forks a child that goes on.
- A run of three kinds of sort, with one lender paused for 4 s and then another killed.

One run at `-O0`, where the library sorts, was stopped after 60 s on a badly crowded machine. It was right in 45 more, which took from 2 to 31 s.
Comparators that look at addresses, or read the array, were not tried on the stable sorts: the libraries also compare copies.

## What is left

- **Three `std::stable_sort`s whose lambdas captured by reference were not taken over,** though others were; nor is any at `-O0`. The answers are right. The cause was not looked for.
- **A `qsort` of 64 MiB of wide elements thrashes in a budget of 96,** but not in 48. Probably the heap still seems to fit when it begins, so it is left to glibc.
- **Unstable sorts must make their own swaps,** and by estimate they are within a half of the floor for that. Median-of-three quicksort has 1.19 levels for each halving, then one sweep for the parts that fit,
  and libstdc++ one more for its final insertion sort. Rust's partition has two cursors that go the same way, so a level writes 1.5 sweeps. Better hints could only make a sweep cheaper.
  Two designs would cut the sweeps, and both need the comparator by itself. One sorts stably into a buffer, and keeps the result if all equal neighbours have equal bytes. The other
  only reads at each level, keeps a bit for each element, and makes all the swaps at the end.
  Hints make no difference: 1 GiB of 64-byte rows in 96 MiB took `std::sort` 4.6-6.5 s tuned and 4.6 untuned, against 1.0 locally, or about half a second a sweep (single runs, on a busy machine).
  With 8 bytes it took 1.7x. Rust's took 5.1x and 5.7x with 8 and 64 bytes, and rayon's 2.3x and 8.5x.
- **rayon's stable sort is not served.** Nothing in its IR says that an element holds no cell, and one thread would do all the transfers.
- Only libstdc++ 12 was tried. Version 13 has another `__stable_sort_adaptive`, which is left alone.
- A thread's transfers do not overlap its own sorting.
- A `qsort` that is left by an exception still counts as running, so later ones take less of the budget.

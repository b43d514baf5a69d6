# Tuned frames on stacks that the program provides

## The problem

A tuned function's frame is larger than the stock one. Farside enlarges the stacks that the kernel and the C library make, but not a fiber's, a stack for signals, or one that is given to a thread.
A nearly full one without a guard page was overrun in silence: a recursion took 376 bytes for 128. [Earlier fixes](bugs/programs-own-stack-guard-trips-once-tuned.md) had bounded the excess, and only for recursions.

## Options

| Option | Outcome |
|---|---|
| Run tuned frames on a stack of ours | Not built. Fibers are copied, moved between threads and scanned by collectors |
| Admit a tuned frame where much room is left | Not built. What its callees need is unknown, and so are the bounds of a fiber that is switched by hand |
| Keep tuned frames on fibers that have a guard page | Not built. It needs a system call in each `makecontext`, and a table whose entries go stale. An overrun would still end a job that the stock build finishes |
| Refuse such stacks in `farside_begin_frame` | A probe gave 80 bytes. But only functions that may recurse ask, and the question itself takes more stack than a leaf function has |
| Do so only in programs that import `makecontext` or its like | Not built. It misses every switch that is written in assembly |
| **Choose at each entry, in assembly** | Chosen |

## The design

A stack that the program provides starts with a function whose address was taken or exported. So only what [the call graph](../crates/pass/src/frames/cycles.rs) reaches from there can run on one.
Each such function that can be called indirectly or from another module is an [*entry*](../crates/pass/src/frames/entries.rs), with a plain copy that is made before any inlining. Copies call copies.
The entry's symbol is eight instructions that compare the stack pointer with [the thread's bounds](../crates/runtime/src/threads/stacks/bounds.rs), and jump. They take no stack, and pass on records and variable arguments untouched.
Tuned code calls tuned bodies directly within a module, and an entry is inlined as before, so canonical loops do not change. The cold part of a large program keeps the stock frames of such functions.

Every thread now starts in a routine of ours that notes its bounds, also before tuned code is loaded, and also from `thrd_create`. Otherwise those threads would have lost their tuning.

`FARSIDE_TUNED_FIBERS=true` widens the bounds to all addresses. Without it a program of fibers could never be fast again. `exits.rs` runs its fibers both ways, and demands buffers with it.

## Numbers

Bytes that a leaf loop, a call with a record and two direct calls take, on each of six kinds of stack (`same/provided_stacks.c`):

| Flags | Stock | Tuned |
|---|---|---|
| `-O2` | 0, 120, 40 | 0, 120, 40 |
| `-O0` | 24, 160, 72 | 16, 128, 56 |
| `-fstack-protector-all` | 8, 128, 64 | 8, 128, 64 |

User seconds with 512 MB and two threads, three alternate runs each on a crowded machine, which has no counter of instructions. They include [the order of operands](bugs/tuned-nan-has-another-sign.md).

| Job | Local, before | After | In 96 MiB, before | After |
|---|---|---|---|---|
| `join` | 3.72, 4.47, 3.98 | 3.63, 3.74, 3.49 | 4.11, 4.07, 3.99 | 3.68, 4.24, 3.95 |
| `rollup` | 2.27, 2.07, 1.95 | 1.97, 1.78, 2.22 | 1.67, 1.46, 1.38 | 1.57, 1.38, 1.42 |
| `pagerank` | 2.44, 3.48, 4.08 | 2.70, 3.95, 3.48 | 3.65, 3.41, 3.79 | 3.57, 3.31, 4.00 |

No difference stands out of that noise. A `qsort` whose comparison is an entry took 0.26, 0.30 and 0.33 s for 0.26, 0.26 and 0.29.
Tuning costs more, as more is compiled twice: `join` took 90 user seconds for 71 (109 before the profiled image dropped its unused copies; one run each), and its file grew from 18.4 to 21.5 MB.

## Wrong turns

- The entry lost all its attributes, among them our mark on a library's function that is weak only during tuning. The check of the second link refused the library.
- A parallel region of OpenMP is an entry, and its copy counted as a second copy of its loop, so no chunks were lengthened. Only the generated programs' count of rewrites showed it.
  Ignoring the copy would have been wrong: a team's first thread may be on a fiber, and all must agree on the length. Both now get it. The table above was measured before that.
- At `-O0` one tuned case took 1,696 bytes for 160. The frames were right: tuning had removed an earlier call of `memset`, so the loader bound it on the fiber.

## Functions that cannot be copied, and lazy binding

Three cases were left at first. Bytes of a fiber's stack, at `-O2` unless stated (`same/uncopied.cpp`, `same/provided_stacks.c`):

| Case | Stock | Tuned, before | After | Cure |
|---|---|---|---|---|
| Computed `goto`, with a call | 40 | 176 | 40 | If it may run on any stack, it is its own plain copy. Its callees become entries, so they stay tuned on ordinary stacks |
| A label in assembly | 0 | 128 | 0 | The same |
| A coroutine's loop; its call | 8; 40 | 192; 336 | 8; 40 | Its parts are copied once LLVM has split it. Every coroutine counts as running on any stack, as whoever has the handle may resume it |
| The first call of `memset` is removed, at `-O0` | 160 | 1,696 | 128 | A tuned executable is linked with `-z now` if all that it calls is defined by then. Libraries that are loaded later never win over those, so each call reaches the same function |

The price: an interpreter's own loop is no longer tuned if a thread or a callback can reach it.
Leaving coroutines untuned too would have been simpler, but their loops are ordinary ones. Marking only the C library's calls `nonlazybind` would have left the calls of prebuilt objects lazy, with nobody to bind them earlier.

## What is left

- Lazy binding in a tuned library, and in an executable that calls a function which nobody defines at its start. Binding those early could change which definition wins, or stop the program.
- In Rust and under `-flto`, a copy is inlined like the stock build's function, and not the same.
- A fiber that is switched by hand, and whose stack is a local variable, passes for the thread's own stack. Nothing tells such a switch from a deep call, so this has no cure.
- A guard on the depth that tuning cannot see still trips earlier on the thread's own stack.

## Attempts to break it

- **A wrong answer, mended:** `preserve_none` passes its eleventh argument in `r11`, which the entry overwrote: the function got -1456 for 11. Such an entry now uses `r10`.
  The test is `a_tuned_function_gets_all_its_arguments_in_every_calling_convention`, whose program was seen to differ without this.
- Seven other conventions, variable arguments, vectors, clones, aliases, exceptions, coroutines and computed `goto` gave the stock output.
- Loops stayed tuned under OpenMP, `thrd_create`, and on threads with stacks of 16 KiB to 4 GiB. On a fiber and on a given stack they were right.
- **Slower, not mended:** three cases on ordinary stacks run untuned, which 902e5cdf tuned. A `SIGEV_THREAD` thread learns no bounds. And a thread's bounds stay cut after a local array has been a fiber's stack, or one for signals.
  A million reads took 100 s on crowded cores, as on a fiber.

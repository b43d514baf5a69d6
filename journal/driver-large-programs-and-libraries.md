# Tuning large programs and shared libraries

## The problem

Query engines are large, and are loaded as libraries. `farside tune` took only executables, and took every linked function
through two rounds of `-O3` simplification, instrumented code generation, and `-O3` again. SQLite needed four minutes, all on
one core, because it is one module. DataFusion had not reached its profiled run after 30 minutes and 25 GB.

Little of that code matters. In the runs that we tune on, **395 of SQLite's 1,609 functions run, and 12,131 of DataFusion's 282,984.**

## Finding the code that runs

| Option | Verdict |
|---|---|
| Sample, or set breakpoints in, the program as it was built | It costs no build. But its functions are not those of the bitcode, as the first link inlined them, and it may be stripped. Not built. |
| Profile the code before it is canonicalised, in one run | A plan names instructions of the canonical form, so the profile would not carry over. Not built. |
| **A first run with counters, compiled at `-O0`** | Chosen. For SQLite the build takes 1.6 s and the run 3.8 s. |

The price is that the command runs twice, which [the canonical form](driver-canonical-form.md) had avoided. So only large
images pay it: those with 32 MiB of bitcode, or 3 MiB in one module. Small ones go through the pass as before. A file on
standard input is rewound. A pipe cannot be, so a second run that reaches under a quarter of the first one's heap is an error.

The *scope* is all that ran, the small callees of what was hot, and the few functions that hold or call a copy of a hot loop.
Those last are for [twins](plan-twins.md): under work stealing, which copy runs is luck. A loop with more than 16 copies brings none along.

## Cutting modules

Each module is cut into its hot part and its cold part. The cold part is compiled once, as an ordinary build would, and is linked into
both the profiled image and the tuned one. A part that is a large share of the image is cut again, for `-O3` and code generation.
The hot part is canonicalised and rewritten whole, since both need to see callees.

LLVM's C API can neither split a module nor delete a body. So each part parses the whole module, marks what is not its own as
imported, and runs `elim-avail-extern`. Only the local symbols that are used across parts become hidden globals. A module with
indirect functions, or assembly that might name its symbols, is not cut. The tests of builds tune every sample project both ways.

SQLite, tuned on `300000 scan join`, on a quiet machine with 8 cores, one run each:

| Seconds | Before | After |
|---|---|---|
| Resolve | 1 | 1 |
| Build and run with counters | | 5 |
| Canonicalise (and compile the cold part) | 49 | 20 |
| Build the profiled program | 77 | 7 |
| Run it | 16 | 18 |
| Rewrite, optimise and link | 98 | 23 |
| **All** | **241** | **75** |

The aim was 60 s, and is missed. What remains is mostly serial: 159 CPU seconds in 75.

## The build

An untuned program is compiled again at its link, to add hints to its sweeps. For SQLite that made the build 48 s, against clang's
23 s. A large program now goes without those hints, and SQLite's build takes 27 s. A small program still pays for them.

## Libraries

A shared library carries a bundle, as an executable does. To profile it, the user's command has to load the instrumented file.

| Option | Verdict |
|---|---|
| `LD_LIBRARY_PATH`, or preloading it under the same soname | Python opens extensions by path, in any spelling. |
| `LD_AUDIT` | It needs another library of ours, and `$ORIGIN` would change. Not built. |
| A bind mount in a private namespace | The cleanest, but containers often forbid user namespaces. Not built. |
| **Rename it into place for the run** | Chosen. Either file computes the same, signals are held until the original is back, and the next tuning repairs a kill. |

Every process of the command writes a profile of its own, and they are merged. Several runs (`--also`) are merged in the same way.
They belong to one `farside tune`, because the scope, and so the canonical form, depends on all of them.

Two things could collide in one process. *Function names*: two libraries may give one name to different bodies, so the later
one goes by a suffixed name while it is instrumented or rewritten. *Site tags*: the runtime kept only the first table of sites, so
it now gives each plan a base for its tags. A tuned library is linked with `-z nodelete`, as the runtime keeps pointers into it.

## Kept plans

A plan names instructions by position. Followed for other code it is still right, but slow, and nothing said so. A kept plan now
holds a fingerprint of each function that it names: operations, data flow, integer constants and callees, but no lines, strings or
constant arguments. Functions are matched without the suffixes that make local names unique, since those change with any edit to the file
or the link line. The first version of the test added a file that set a global, and `main` was refused as changed. That was right: the link had been folding that global.

## Open

- [Engines](plan-engines.md) has the later figures, for DuckDB, DataFusion and SQLite, and the marks that they miss.
- The cold part is compiled again by every tuning. Keeping the first link's machine code in the bundle would spare that.
- Every module imports callees of up to 1,000 instructions, though only hot parts use them.

# The canonical form: inline what loops call, without a profile

The pass sees one function at a time. [The study](study-toolchain.md) found that LLVM leaves `HashMap::insert`,
`entry` and rayon's closures as calls even when their bodies are imported, and that hides the very accesses that matter.

## Options

- **Inline where the profile says.** It would touch only hot code. But access ids are positions in a function, so the
  program would have to be instrumented and run a second time, and a run may consume its input. Not built.
- **Raise LLVM's threshold.** That inlines everywhere, growth paths included. Not built.
- **Force calls in loops inline, in rounds.** Chosen. Callees of up to 1,000 instructions, deepest loop first, until the
  caller has 8,000; never one marked `cold` or `noinline`, which is how libraries mark growth and failure.

`always-inline` checks neither target features nor whether the linker may replace the callee, so we do.

## What is left

We listed every call that remains inside a loop of the core jobs and the ten corpus programs. On their data paths only
these remain: allocation and freeing; Rust's `grow_one`, `do_reserve_and_handle` and `reserve_rehash`; recursive sorts;
calls through pointers; `memcmp` and `bcmp`; and what lives in `libstdc++.so`, such as `_Hash_bytes` and parts of `std::string`.
No hash-table look-up, SipHash round or iterator adaptor is left as a call.

## What it costs

Modules are compiled in parallel, largest first. Without the profiling build, a relink takes 3.1 s for `join`
(36 modules), 0.3 s for `pagerank` and at most 2.6 s for a corpus program.

A whole `tune` of `polars_join` (299 modules) took 2,670 CPU seconds, which is under three minutes of 16 cores. Its wall
time was 592 s, on 16 cores that several other builds were sharing: 36 s to resolve, 215 s to canonicalise, 146 s for the
profiled build, 5 s to run it, and 191 s to rewrite and optimise. A program that is one huge module gains nothing from
more cores: SQLite's amalgamation needed five minutes on the same crowded machine before its profiled run.

Code generation for `join`'s largest instrumented module, in CPU seconds:

| `-O3` | `-O3`, no debug information | `-O1`, none | `-O1` with fast instruction selection, none | `-O0`, none |
|---|---|---|---|---|
| 1.21 | 0.89 | 0.83 | 0.90 | 0.29 |

The profiled build now drops its debug information, which came after the figures for polars above. It stays at `-O3`:
`-O1` saves little, and `-O0` would spend the profiled run's allowance of 20 times its plain time on stack traffic.

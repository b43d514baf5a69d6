# Study: can a pass in Rust transform unchanged C, C++ and Rust?

A throwaway linker driver of 840 lines said yes. With `llvm-sys` on Debian's LLVM 22 and stable rustc 1.95, it cloned 22,042
loops of polars, which then gave the same answer. It fetched nothing; it only inserted hooks and classified addresses.

## Where to stand

| Option | Result |
|---|---|
| A plugin for clang or lld | Registering a pass needs C++. The one hook that needs none runs after optimisation, and lld never calls it. |
| Stand in for the linker, with full LTO bitcode | The loops arrive already vectorised. With the standard library's bitcode, a small Rust program took 14-17 s to link, against 1 s. |
| Stand in for the linker, with ThinLTO bitcode | The loops arrive scalar and rolled, and `O3` afterwards vectorises them as well as ever. **Chosen.** |

rustc's bitcode must be readable by our LLVM, which ties Farside to the Rust releases that use LLVM 22.

## What it taught

- **Inline what hot loops call.** With the default limits a hash table's `insert`, and polars' probe, stay behind calls.
- **Rewrite only what a profile picks.** A hook before every loop cost up to 1.8x.
- **Work on nests.** A probe is three loops, over keys, groups and matches, and only the outermost is worth looking ahead in.
  A plain analysis of recurrences called every hash access loop-carried; taking an inner loop's first iteration and
  ignoring the paths that grow the table recovered the chains. That is a guess, so it may only ever be a hint.
- **Fields are offsets, not types.** Of the address computations in 100 modules of polars, 128,156 were on bytes and 2,493 on structs.
- **A source location is no identity.** 27,614 loops shared 2,974 chains of inlined locations.
- **An allocation's caller says nothing.** All 46 large allocations of the C++ sample had the same one. Three frames told the sites apart.
- **Interpose `malloc`; do not wrap it.** `--wrap=malloc` caught none of those 46, for `operator new` lives in a shared library.
- LLVM's C API has no loop analysis, and its code generator emits `.ctors`, so C++ constructors silently did not run until
  the driver lowered them itself.

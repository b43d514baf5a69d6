# A table that a coroutine computes differed in a last bit, even untuned

**Status:** mended.

- **Found by:** the author of [the fix](tables-differ-under-other-flags.md) for other tables.
- **How it showed:** `-1 + i * .1` in a coroutine's loop was fused in the stock build, and not in ours.
- **Cause:** when clang makes a fat object, it splits coroutines later than otherwise, and then unrolls less.
- **Fix:** a file with coroutines and such arithmetic is [compiled again](../../crates/driver/src/link/coroutines.rs) by the stock passes, with its bitcode saved before any of them. Tuning has clang run them all on that.
  A fat object for full LTO would have been simpler, but its machine code is optimised twice.
- **Test:** `a_table_in_a_coroutine` in `tests/e2e/tests/toolchain/relinking.rs`. Its program differed without the fix.
- **Cost:** such a file takes twice as long to compile, and is tuned after unrolling; so are all files of a command that also links. Its program has no hints until it is tuned. With options for profiles or coverage it is not tuned.
- **Attempts to break it:** a tester found that `-frecord-command-line` failed such a file's tuning, as clang puts backslashes into the record. GNU `ar` also left such an object out of its index where an older LLVM's plugin is installed, so its bitcode's section is now hidden too. Both are mended, and in the test. Its author's 20 generated programs of 25 tables, under ten sets of flags, matched to the bit, untuned and tuned. Five had differed before.
  A tester's notes: Precompiled headers, modules, OpenMP, shared libraries and a dozen sets of flags held. `-frecord-command-line` failed the tuning, and GNU `ar` left
  such an object out of its index if an older LLVM's plugin was installed; both scripts passed after their fixes.

## Through a pipe

A command that named a pipe was never run again, so `farside-c++ -x c++ -c - < coroutine.cpp` kept its fat object, in which 12 values differed. So did one with `-MF -`.

| Option | Outcome |
|---|---|
| Copy each pipe to a file, and name that | `__FILE__`, messages and the search for `"headers"` would change. And an output cannot be copied |
| Compile every such command once, by the stock passes | Right for any stream, but all piped sources would be tuned after unrolling |
| Put a copy of standard input in its place, and do the above for all other streams | **Chosen.** The source keeps its name. [clang is asked](../../crates/driver/src/streams.rs) whether a dash is an input, since reading by mistake could hang a build |

A pipe that is joined to an option, as in `-Wl,--version-script=/dev/fd/63`, now counts too. The test is `a_coroutine_that_is_compiled_through_pipes…`; seen to fail without the fix.
Asking clang costs one more start of it, for commands with a dash.

**Attempts to break the copy of a pipe:** of 22 commands with pipes, 19 did what clang does. One compiled `/dev/stdin` from a file's offset, where clang starts again.
Two failed without a folder for temporary files, which 902e5cdf had not needed. The copy is now in memory: `a_piped_source_compiles_without_a_folder_for_temporary_files`.

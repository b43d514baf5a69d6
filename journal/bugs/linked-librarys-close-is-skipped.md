# A linked library's wrapper of `close` or `mmap` was skipped

**Status:** mended.

- **Found by:** a tester of stock programs.
- **How it showed:** a library that gathers writes and sends them at `close` left an empty file, with status 0. Also outside a job, once built by `farside-cc`.
- **Cause:** the runtime comes before the program's libraries, and many stand-ins go straight to the kernel. The rule: a stand-in takes the place of the C library's function, and of no other.
- **Fix:** at the start, each such name that a later library defines is [bound to that library](../../crates/runtime/src/c_library/bindings.rs), in every loaded file and for later look-ups. The C library's table then names the stand-in, so the wrapper's call ends there, as a preloaded one's does.
- **Test:** `functions_with_the_c_librarys_names…` in `stand_ins.rs`; seen to fail without the fix.
- **Cost:** a look at each library's table for each stand-in, at the start; not measured.
- **What was left:** stand-ins that usually passed their calls on stayed in front. That is [mended too](linked-wrappers-of-closefrom-and-daemon-are-skipped.md).
- **Attempts to break it:** a tester broke it twice: a namesake with a symbol version of its own took the calls of glibc's, and a wrapper that passed on by `__close` let the
  program close the runtime's descriptors. Both are mended; see `a_wrapper_may_pass_on_by_an_alias…`. A namesake that has a version was then [skipped by its own callers](versioned-namesake-is-skipped.md).
  A tester's notes: a threaded C++ program with exceptions, fork and mappings, linked with and preloaded with jemalloc, mimalloc, tcmalloc, libjsig, libmemusage and
  libfakeroot (and linked with TBB's proxy), held, as did chains of wrappers. Two new faults: a namesake under a library's own symbol version captured callers of glibc's,
  and a linked wrapper that passes on by `__close` let the program close the runtime's descriptors. Both reproducers pass since their mend.

## A library with only a System V hash table

A library that was linked with `--hash-style=sysv` was still skipped, as the runtime took one without `DT_GNU_HASH` to define nothing. Three places tested for that table.
Now [one type](../../crates/runtime/src/c_library/symbols/hash_table.rs) reads either kind, and those tests are gone.

- Walking all symbols, whose number `DT_HASH` gives, is shorter. But every process asks each library for some hundreds of names at its start, and old vendors' libraries have tens of thousands of symbols. So the hash is used. That was not measured.
- A System V table lists a library's imports too, which a GNU table does not. Without a filter, every library that merely calls `close` would seem to define it.

**Test:** `wrappers_are_called_in_a_library_with_only_a_system_v_hash_table`; seen to fail without the fix.

**Attempts to break it:** wrappers of `read`, `fork`, `pthread_create`, `thrd_create` and `qsort` were all called, with each style of table, in stock programs and ours.

# Software that nobody here wrote

Someone who wrote none of Farside ran other people's programs and test suites on it, on five overloaded cores. Unless a line says otherwise,
the code was 42b093a. None of that software is in the project.

## Built with Farside's compilers, and tuned

Each ran its own tests. Far runs had 48 or 64 MiB, the restless governor, and a thread that kept sweeping as much memory, so that small heaps were evicted too.

| Software | Built as | Tuned on its tests | By a random plan |
|---|---|---|---|
| muparser 2.3 | A shared library; OpenMP, `-masm=intel -march=native` | Passed, far and outside a job | The same |
| jq 1.6 | A shared library; libtool, `-O0 -g3` | Passed, far and outside a job | The same |
| lz4 1.9, `frametest` | `-Os -flto -g` | Passed | Passed |
| lz4 1.9, `fuzzer` | The same | Passed | Not run |
| crossbeam-deque, `injector` | Release | Passed | Passed |
| indexmap, `quick` | Release | Passed | Passed in 160 MiB, without the sweeping. It thrashed in 48, of which 36 could not be evicted |
| petgraph 0.6, `graph` | The `test` profile | Passed | Passed |
| Lua 5.4 | `-O2 -g` | Tuning was stopped after 16 minutes of CPU time; and at acd1e91, which bounds inlining, after 15, with about half of its modules done | Not run |
| PCRE2 10.42 | A shared library; `-O2 -g` | Not run | Tuning took 12 minutes. Its tests were not run |

zstd was built and not tuned. SQLite, re2 and LevelDB were not reached.

One small program was also built with 43 sets of options, from `-mcmodel=large` to `-fsplit-stack`. 39 gave the stock answer when built, tuned and far.
[Two did not build](bugs/some-compiler-options-are-refused.md), and now do. As [the limits](../docs/reference/limits.md) say, `-fveclib` with `-flto` could not be tuned, and `-ffp-contract=fast` rounded otherwise.

## Stock programs

**CPython 3.13.0:** 376 modules of its test suite, with 27,029 tests counting skipped ones, each module a job in 56 MiB. Many fit in that and fetched nothing. 364 passed. Of the others:

- Eight fail or are skipped locally too. In `test_socket`, only the errors of UDP-Lite differ.
- Three thrashed until their 150 s were over: `test_interpreters`, `test___all__` and `test_zipimport`.
- `test_self_trace` in `test_external_inspection` fails only in a job, at 7f4d0a7 too. Its parser of `/proc/PID/maps` takes far memory, which is the first mapping and has no name, for libpython.

At a95ba7f, eleven modules on processes, signals, threads and mappings ran again beside the sweeping thread, with `multiprocessing`'s `fork` among them. All passed.

**Interpreters, databases and tools** gave their local output in 48 to 256 MiB: Perl, Ruby, PHP, Node, Lua, Tcl, R, Java with four collectors, SQLite, Redis with `BGSAVE` and a rewrite of its log,
PostgreSQL, sort, xz, zstd, gawk, git, bash, make, gcc's `cc1`, clang and gdb (apart from its addresses and process ids). The first loads for SQLite and Redis thrashed until they were stopped, and were replaced by ones with fewer random accesses.

**Wrappers and jails:** of about forty ways to confine or start a program, such as `chroot`, Landlock and `daemon`, none gave a wrong answer. `setns` into a mount namespace fails with `EINVAL`, as in any
program with threads. `unshare -n` cuts the job off from its lenders. A limit of 64 files, a user without userfaultfd, and starting through `ld.so` are refused with a message.

## Bugs found

- [Edits by `objcopy` were lost](bugs/object-edited-by-objcopy-is-built-from-stale-bitcode.md), silently, and even untuned.
- [`.incbin` read its file again](bugs/included-binary-file-is-read-again.md) at tuning, silently.
- [`setpriv --reuid --regid` aborted](bugs/dropping-privileges-with-capabilities-aborts.md).
- [A library that syncs did not load outside a job](bugs/library-that-syncs-cannot-load-outside-a-job.md).
- [Some assembly in Intel's syntax could not be tuned](bugs/intel-assembly-that-also-parses-as-att.md).

## The checker's own mistake

`check further --seed 113` failed in `sync-after-unnoticed-loss`: "there has been no copying". It had sent `SIGTERM` to a lender that had just returned from a partition. That lender
still showed 134 MiB, exactly what the jobs had already replaced, so it had nothing to hand over and stopped in 33 ms. That step now chooses another lender.

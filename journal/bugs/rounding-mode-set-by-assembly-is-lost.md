# A rounding mode that an instruction, a host or a plug-in set was lost

**Status:** mended. The search below could not see [a library that came later](later-librarys-rounding-mode-is-lost.md), so such files now [always stay apart](../driver-arithmetic-stays-in-its-file.md).

- **Found by:** a tester of [the fix](rounding-mode-and-flags-lost-across-files.md) for `fesetround`.
- **How it showed:** an interval had no width once tuned.
- **Cause:** tuning inlined between files unless it found a call of `fenv.h`.
- **Fix:** the burden is reversed. Files with floating-point arithmetic stay apart unless all the code that can run is free of such calls,
  and of any bytes that could be such an instruction. The system's libraries are searched too. A library's host, and whatever `dlopen` loads, are taken to set the mode.
  Keeping them apart in every program would need no search, but would leave to page faults each loop that calls another file's arithmetic.
- **Test:** `so_it_does_if_the_mode_is_set_by_prebuilt_instructions…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** in a tuned library, and in a program that calls `dlopen`, is linked with `-ffast-math` or loads a large library, nothing is inlined into or out of a file with such arithmetic. Not measured.
  Files without any are now inlined between each other even beside `fesetround`.
- **Attempts to break it:** a tester broke it twice, through the list of the toolchain's files, which are not searched. It matched `libompl.so` by the start of its name, and
  spared `crtfastmath.o`, which flushes small numbers to zero. It now has whole names, and no start files: `and_if_it_is_set_by_a_start_file…`, seen to fail without that.
  A tester's notes: `fesetround` in a prebuilt library or through a pointer held. Broken: a file whose name starts like one of the toolchain's was not searched, which was
  new (file-named-like-the-toolchains-loses-its-rounding-mode), and neither was the start file that sets flush-to-zero (flush-to-zero-by-the-link-is-lost).
  A tester's notes: The finder's scripts for the start file that sets flush-to-zero, and for a file named like the toolchain's, now pass. Nothing new was tried.

# A tuned extension that could not be loaded ended the job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** on a node without LLVM, `import igraph` raised `ImportError` for `libomp.so.5`. A tuned igraph had also once crashed after a `MemoryError`, as the stock one can.
- **Cause:** the build linked the build machine's libraries, and the hook had no way back to the installed extension.
- **Fix:** no recipe that remains links more than the C and C++ libraries; igraph [has none any more](../driver-python-exactness.md). An extension that the loader refuses gives way to the installed one, with a warning.
- **Test:** `a_job_keeps_its_tuning_and_an_extension_that_cannot_be_loaded_gives_way` in `tuned_packages.rs`.
- **Cost:** none of its own.

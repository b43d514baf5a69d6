# A recursion through a stream's own buffer overflowed its stack once tuned

**Status:** mended. **Found by:** reading, and then shown.

- **How it showed:** a `streambuf`'s `underflow` reads another stream by `peek`, `get` or `ignore`, 50,000 deep on a thread. The stock build ends well, and the tuned one with `SIGSEGV`. A level took 1,808 bytes, against 112.
- **Cause:** the pass took every library function that it knows for one that never calls the program. So it saw no cycle, inlined a callee with a large array, and made no choice of a plain copy.
- **A wrong guess:** the first two programs did not fail, although one took 126 MB of stack. They ran on the main thread, whose stack the runtime extends that far.
- **Fix:** if the program defines a member that fills or empties a `streambuf`, or calls `fopencookie`, all known functions that read or write a stream may call back.
- **Weighed:** to assume that of every program. Then each function that reads a row by `>>` would have a limit on its frame, and what may be inlined into it would change for jobs with plain files.
- **Test:** `a_recursion_through_a_streams_own_buffer_fits_its_stack`. Its program was seen to crash with all three calls.
- **Cost:** none for a program without a stream of its own.
- **What is left,** by reading: a buffer that is defined in a library without bitcode and calls the program back, a locale's facet that does, and a deep recursion through nested OpenMP regions.

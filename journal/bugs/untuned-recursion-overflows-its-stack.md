# An untuned recursion overflowed a stack that the stock build fits in

**Status:** mended, in the end by [deleting the second link](../driver-untuned-programs-are-linked-once.md). Once tuned, such a recursion can still overflow [a fiber](unseen-recursion-overflows-a-fiber.md).

- **Found by:** a tester of [the fix](tuned-recursion-overflows-a-fiber.md) for fibers.
- **How it showed:** `SIGSEGV` at plain `-O2`: frames of 48 and 112 bytes in place of 32 and 16.
- **Cause:** the link that adds hints compiled every file again, and code that is optimised twice can get larger frames.
- **Fix:** that link sees each file alone, as the stock compiler does, and a file keeps its machine code if it has no hint, or has a function in a cycle of calls, other than the C++ library's. With `-flto` and in Rust it is as before.
- **Test:** `an_untuned_recursion_over_global_variables…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a file's sweeps have no hints until it is tuned. Not measured.
- **Attempts to break it:** a tester found two more forms. Lambdas in `std::function` are mended: `an_untuned_recursion_of_lambdas…`. So, later, were [most callbacks, and `-flto`](untuned-recursion-by-a-callback-overflows.md).
  A tester's notes: A C++ program that mixes recompiled and kept files (inline variables, templates, thread-locals, exceptions, constructors, an archive) gave the stock
  output under 22 sets of flags, and Lua, zstd and a Rust program with a C part ran right. Ten direct recursions between two files kept their frames. Broken: recursive
  lambdas in `std::function`, and cycles through another file's callback, still grew, as did some under a full `-flto`. After the second fix, ten generated recursions of
  lambdas kept their frames; the callback and `-flto` were still open then.

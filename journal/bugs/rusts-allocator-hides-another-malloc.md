# Rust's allocator was trusted although `malloc` was not

**Status:** mended.

- **Found by:** the author of [the fix for C and C++](library-ignores-its-hosts-operator-new.md), by reading.
- **How it showed:** a tuned Rust library kept its buffers over a `malloc` of its host's. So did a Rust program over one of its own C files.
- **Cause:** the rule named `malloc` and `new`, but not the functions through which Rust calls `malloc`.
- **Fix:** [those are distrusted](../../crates/driver/src/tune/allocators.rs) wherever `malloc` is.
- **Test:** `a_library_in_rust_empties_its_buffers…` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** a Rust library's loop empties its buffers at each allocation, as one in C does. Not measured.
- **Attempts to break it:** a tester's notes: Only read; a Rust program with rayon and a C dependency still tunes and prints the same. Another `malloc` was not tried.

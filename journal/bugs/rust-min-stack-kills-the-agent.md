# A small `RUST_MIN_STACK` killed the job's agent

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with 65536 or less, "the job's agent ended unexpectedly", and status 75.
- **Cause:** the helpers inherited the variable, which sizes Rust's threads.
- **Fix:** they are started without it.
- **Test:** `the_programs_size_of_rust_stacks_is_not_the_helpers`; seen to fail without the fix.
- **Cost:** none.

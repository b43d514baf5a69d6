# `MADV_DONTFORK` and `MADV_DONTDUMP` succeeded, and did nothing

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a forked child printed a key that was withheld from it, and a core file held it too.
- **Cause:** both were taken for advice on speed. The kernel could not keep them, as the runtime gives and withdraws both for the whole far range.
- **Fix:** [the runtime keeps them](../../crates/runtime/src/withheld.rs), through `mremap` too. A child unmaps such pages before `fork` returns, and a core is trimmed of them. Their bytes are dropped when they are freed.
- **Test:** `children_do_not_get_what_is_withheld_from_them` and `nor_do_core_dumps` in `tests/e2e/tests/advice.rs`; seen to fail without the fix.
- **Cost:** none.
- **Rejected:** keeping them among the cache's attributes. Any attribute keeps buffers out of its line, and V8 gives `MADV_DONTFORK` to its whole heap.
- **What is left,** by reading: a `fork` in one thread, in the moment in which another moves such a mapping, can give the child its pages.

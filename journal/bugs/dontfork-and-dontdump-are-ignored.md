# `MADV_DONTFORK` and `MADV_DONTDUMP` succeeded, and did nothing

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a forked child printed a key that was withheld from it, and a core file held it too.
- **Cause:** both were taken for advice on speed. The kernel could not keep them, as the runtime gives and withdraws both for the whole far range.
- **Fix:** [the runtime keeps them](../../crates/runtime/src/state/withheld.rs), through `mremap` too. A child unmaps such pages before `fork` returns, and a core is trimmed of them. Their bytes are dropped when they are freed.
- **Test:** `children_do_not_get_what_is_withheld_from_them` and `core_dumps_leave_out_what_the_program_has_excluded` in `tests/e2e/tests/memory/advice.rs`; seen to fail without the fix.
- **Cost:** none.
- **Rejected:** keeping them among the cache's attributes. Any attribute keeps buffers out of its line, and V8 gives `MADV_DONTFORK` to its whole heap.

## While the memory moves

This page used to say that a `fork` during another thread's `mremap` could give the child such pages. That [had been mended](child-loses-its-parents-advice.md) for a move within one heap. Trying every other way to move found four more, and each failed at 902e5cdf:

| Move | What went wrong | Fix |
|---|---|---|
| `realloc` of a large block that has the advice throughout, which glibc moves by `mremap` | A copy had no advice at all. An object's bytes moved before their advice | The block is copied, to one that is given the advice first |
| A local mapping, to a far address | It kept the kernel's advice, which every `fork` withdraws from the whole far range. Each child got the bytes | The advice is read from `smaps`, and listed |
| A worker's inherited mapping, to its own far memory | The list kept the old address. Each child got the bytes | The advice moves too |
| A file's mapping, out of far memory | The opposite: it took the runtime's own `MADV_DONTFORK` along, so no child got it | That is withdrawn |

The first guess for `realloc` was a race with `fork`, and a lock against that changed nothing: the test's block was too small to be an object, and was always copied.

- **Test:** `madv_dontfork_follows_memory_through_mremap_and_realloc` in `advice.rs`.
- **Cost:** a move of a local mapping to a far address reads `smaps`, and so fails with `EFAULT` without `/proc`. Following the advice as it is given would stop every descendant's `MADV_DONTFORK` at the gate.
- **Attempts to break it:** a small forked child that gave an inherited block the advice, and then reallocated it, got a block of glibc's without it, and its own child read the bytes.
  The new block now gets the advice too. It needs a mapping of its own for that, or the advice would reach its neighbours and outlast it. No call of glibc's asks for one, so a block of 64 MiB is taken and shrunk.
  Where that gives none, as under `M_MMAP_MAX` 0, `realloc` fails with `ENOMEM`. The same test has the case, seen to fail without the fix.

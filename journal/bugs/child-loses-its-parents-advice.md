# A forked child lifted its parent's guards, and got withheld pages that were being moved

**Status:** mended.

- **Found by:** a test from outside, and reading.
- **How it showed:** after `mprotect`, a child could read a page that its parent had closed by `MADV_GUARD_INSTALL`. A fork during another thread's `mremap` gave the child bytes under `MADV_DONTFORK`.
- **Cause:** a far guard is a mere protection, of which only the parent's cache knew. And the advice moved after the bytes.
- **Fix:** children inherit a list of the guards, and their `mprotect` goes round them. No fork comes between the two moves.
- **Test:** `workers.rs`: `a_child_keeps_its_parents_guards…`.
- **Cost:** a fork waits for such an `mremap`.

A child still cannot remove an inherited guard, except by mapping over it.

# The next step of a job without etcd knew only lenders that had left

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** all lenders were replaced at new addresses. The running step followed them, and the next was refused its first array.
- **Cause:** a new program got the agent's list, which only etcd updated.
- **Fix:** the agent adds the lenders of [the outlook](next-step-refused-after-a-loss-or-drain.md), and frees ended heaps there too.
- **Test:** `the_next_step_knows_the_lenders…` in `shared_reservations.rs`.
- **Cost:** none.

# A forked child's timer wrote over its heap

**Status:** mended.

- **Found by:** a test of workers from outside, before any release had that timer.
- **How it showed:** a child on Boost's fibers of 8 KiB had some 2,900 wrong words, with status 0. One with an alternate stack lost a handler's variables, or crashed.
- **Cause:** timers interrupted children to notice and to brake their writes. Nobody can know how much stack a thread has left.
- **Fix:** the timers are deleted; ec5e1d41 still has them. A small child now looks at its size when it allocates. A stack of our own for the signal lost, as a thread has only one and the program may want it.
- **Test:** `pools.rs`, `no_signal_of_ours_lands_on_a_childs_small_or_alternate_stack`.
- **Cost:** a child that never allocates stays local, which is an open bug again. Nothing holds back a worker that writes faster than its lines are adopted: one such peak was 179 MiB, against 145, in a budget of 96.

## A second attempt, which was undone

The guardian sent a child a signal each time that it had grown by 4 MiB, only while one of its own instructions waited for a page, and only if it had a hidden alternate stack of ours. That mended the open bug; 92038f22 still has it.
A test from outside then found four programs that it broke:

- The kernel disarms such a stack at every signal, and a `siglongjmp` leaves it so. The next signal overwrote what lay below a fiber's stack.
- A handler with `SA_ONSTACK` ran on our stack, and overflowed it.
- A seccomp filter that a bare instruction had set killed the child for our handler's calls.
- A child that had only wiped its parent's secrets was a worker, and could no longer confine itself.

Those are worse than exceeding the budget, which the job reports.

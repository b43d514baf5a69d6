# A forked child's timer wrote over its heap

**Status:** mended.

- **Found by:** a test of workers from outside, before any release had that timer.
- **How it showed:** a child on Boost's fibers of 8 KiB had some 2,900 wrong words, with status 0. One with an alternate stack lost a handler's variables, or crashed.
- **Cause:** timers interrupted children to notice and to brake their writes. Nobody can know how much stack a thread has left.
- **Fix:** the timers are deleted; ec5e1d41 still has them. A small child now looks at its size when it allocates. A stack of our own for the signal lost, as a thread has only one and the program may want it.
- **Test:** `pools.rs`, `no_signal_of_ours_lands_on_a_childs_small_or_alternate_stack`.
- **Cost:** a child that never allocates stayed local, until the fix below. Nothing holds back a worker that writes faster than its lines are adopted: one such peak was 179 MiB, against 145, in a budget of 96.

## A child that never allocates

- **Fix:** such a child cannot grow much without faults that the guardian serves. So the guardian *nudges* it each time it has grown by 4 MiB, and the handler looks as an allocation would.
  Unlike the timer's, that signal is sent only if it will land on [a stack of ours](small-childs-bare-calls-go-unseen.md#where-no-signal-can-be-sent), and only while one of the child's own instructions waits for a page. So it interrupts no system call.
- **Test:** `pools.rs`, `what_a_child_writes_over_its_parents_heap_is_evicted`, whose child no longer allocates; it failed before.
- **What is left:** a child that has an alternate stack of its own, as Rust's have, or that the guardian may not inspect, still looks only when it allocates.

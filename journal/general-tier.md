# The general tier: run any loop ahead of its misses

**Problem.** A loop that the planner serves costs one to three times its all-local time, and one that it misses costs 100 to 1,000 times.
Of ten ordinary nightly jobs, five had not finished at 20x, and a rule for each new program was not converging. We wanted one
mechanism that bounds the damage for any code that we compile. A prototype with one thread and a private cache had taken twelve kernels from
90-1,300x to 4-14x by *runahead*: going on past a miss in a speculative copy of the program, only to find the next misses.

## The design

[ARCHITECTURE.md](../ARCHITECTURE.md#a-loop-that-no-pattern-serves) has the outline. It differs from the prototype in these ways, which were reasoned and not timed against it.

| Question | The prototype | Ours, and why |
|---|---|---|
| Where does speculation start? | At the access that missed, in the real frame. It goes on past returns, and the stack is copied back afterwards. | At the top of the next iteration or call, in a function of its own on the runtime's stack. Copying a stack back would erase other threads' stores to it. |
| How does it get beyond a short callee? | By returning into its caller's twin. | A twin that returns early raises a floor on the stack pointer, so the next episode starts in a caller. |
| How many times is a window run? | Once for each miss. | A few passes in a row, after which the real run tolerates misses until they have cost half a pass. |
| How does a callee know to use the shared cache? | All code always does. | The caller sets a thread-local mark, which the callee tests on entry. That works through pointers and across modules, and code that is served well pays one test for each call. |
| Which calls through pointers are safe? | Those to a marked address. | Those that a module has registered. All twins have one signature, so a wrong target does no harm. |

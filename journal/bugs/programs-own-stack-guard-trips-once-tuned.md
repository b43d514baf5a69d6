# A program's own guard on its stack tripped earlier once tuned

**Status:** mended for a guard that tuning can see, and [for fibers](../tuned-frames-on-fibers.md). A constant excess is open for other guards.

- **Found by:** a test from outside.
- **How it showed:** "stack depth limit exceeded" at 56,000 levels, where the stock build reaches 196,600.
- **Cause:** tuned frames could fill as much as the whole limit, for which the stack is extended. The program measures its depth against a limit of its own.
- **Fix:** tuned frames lie only in [the first 64 KiB of a stack, and 64 more below](../../crates/runtime/src/threads/stacks/room.rs). Deeper levels run [plain copies](unseen-recursion-overflows-a-fiber.md). So the excess no longer grows with the depth.
- **Weighed:** to look for programs that measure their depth, which the address of any local variable can do. And a limit in bytes alone, which would leave untuned all that runs below one large local array.
- **Test:** `a_recursion_stays_within_its_programs_own_guard` in `tests/e2e/tests/tuning/sameness.rs` goes 190,000 deep; seen to fail without the fix.
- **Cost:** a recursion gets its data by page faults after some hundreds of levels. One attempt to measure that, with searches 10,000 deep on a busy machine, was stopped after 60 s both before and after.
- **A second fix:** a program that came within some tens of KiB of its guard still failed. Tuning now [finds comparisons of a place on the stack](../../crates/pass/src/frames/guards.rs), and leaves alone every function that can lead to one, with a warning.
  The test is `a_guard_on_the_depth_trips_no_earlier…`, whose first case is the former reproducer. `a_recursion_stays_within_a_guard_that_cannot_be_seen` keeps the first fix tested.
  In an interpreter with such a guard, only the functions that call nothing through a pointer are now tuned.
- **Open:** a guard whose comparison is in a library, or whose address passes through memory. So was a fiber within a few KiB of its end.
  Any tuned frame that is larger than the stock one overruns some stack, and LLVM has no way to keep spilled registers off it. Two cures were left:
  - To run only plain copies on a stack that cannot grow. Every tuned function would need one, and a program of fibers would go by page faults.
  - To run tuned frames on a stack of ours. But fibers may be copied or resumed on another thread, and collectors scan them.
- **A probe of the first cure:** with a preloaded `farside_begin_frame` that refuses every frame, the reproducer's fiber used 80 bytes, against 376 tuned and 128 stock. That cure [has since been built](../tuned-frames-on-fibers.md).
  It does not help a hidden guard on the main stack.

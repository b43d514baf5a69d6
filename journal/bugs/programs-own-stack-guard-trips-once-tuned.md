# A program's own guard on its stack tripped earlier once tuned

**Status:** mended but for a constant, which is open.

- **Found by:** a test from outside.
- **How it showed:** "stack depth limit exceeded" at 56,000 levels, where the stock build reaches 196,600.
- **Cause:** tuned frames could fill as much as the whole limit, for which the stack is extended. The program measures its depth against a limit of its own.
- **Fix:** tuned frames lie only in [the first 64 KiB of a stack, and 64 more below](../../crates/runtime/src/stacks/room.rs). Deeper levels run [plain copies](unseen-recursion-overflows-a-fiber.md). So the excess no longer grows with the depth.
- **Weighed:** to look for programs that measure their depth, which the address of any local variable can do. And a limit in bytes alone, which would leave untuned all that runs below one large local array.
- **Test:** `a_recursion_stays_within_its_programs_own_guard` in `tests/e2e/tests/sameness.rs` goes 190,000 deep; seen to fail without the fix.
- **Cost:** a recursion gets its data by page faults after some hundreds of levels. One attempt to measure that, with searches 10,000 deep on a busy machine, was stopped after 60 s both before and after.
- **Open:** a program that comes within some tens of KiB of its guard, or a few KiB of the end of a fiber's stack, can still fail once tuned: `tests/bugs/nearly-full-stack-is-too-small-once-tuned`.
  Any tuned frame that is larger than the stock one trips some guard. So an exact fix must keep all of a tuned function's further variables, spilled registers too, off the stack. LLVM has no way to ask for that.

# A tuned recursion called the default of a function that the program had replaced

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a weak function in a cycle gave 103,627 for 200,000. So did any exported function of a tuned library.
- **Cause:** [plain copies](unseen-recursion-overflows-a-fiber.md) call copies, and did so even if another definition could win.
- **Fix:** a call of a function that may be replaced keeps its symbol.
- **Test:** `a_recursion_calls_the_function_that_replaces_its_own` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** each level of such a recursion asks the runtime which body to run.

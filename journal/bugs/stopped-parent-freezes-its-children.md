# Forked children froze while their parent was stopped

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a child that was to send `SIGCONT` to its parent waited for a page for ever.
- **Cause:** threads of the parent's served its faults.
- **Fix:** [a guardian process](../fork-guardian.md) serves them, and caretakers repair the stopped heap.
- **Test:** the fate `stops` in `tests/e2e/tests/processes/orphans.rs`, also while every lender is replaced; seen to fail without the fix.
- **Cost:** see that page.

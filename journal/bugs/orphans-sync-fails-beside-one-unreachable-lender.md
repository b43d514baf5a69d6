# An orphan's sync fails beside one unreachable lender

**Status:** open. No fix has been tried.

- **Found by:** a test of the store from outside.
- **How it showed:** one lender of four was cut off from the job alone. A forked child whose parent had exited waited out the timeout in its sync, and got `EIO`.
- **Cause, by reading:** the guardian counts only the copies that it reaches, and waits for others to repair. The caretakers reach both copies, and see nothing to do.
- **Test:** `tests/bugs/orphans-sync-fails-beside-one-unreachable-lender`, expected to fail.

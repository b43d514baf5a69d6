# With another secret `--history` said that no job had ended

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** as the title says, with status 0.
- **Cause:** entries that could not be verified were skipped in silence.
- **Fix:** it counts them, and says that the old secret shows them. If no lender has the secret either, it fails. They are not shown, as any writer of etcd could have made them.
- **Test:** `the_history_says…` in `input.rs`. Seen to fail without the fix.
- **Cost:** none.

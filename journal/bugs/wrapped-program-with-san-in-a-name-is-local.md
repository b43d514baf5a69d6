# A program with "san" in a name ran locally

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside run env ./program` was local if the program linked `libartisan.so`, or had a symbol that ended in `san_init`.
- **Cause:** sanitizers were known by pieces of names. That doubt was meant for steps, and came to decide for the first process too.
- **Fix:** whole names are compared, for steps as well.
- **Test:** `a_name_that_only_ends_like_a_sanitizers_keeps_no_program_local` in `tests/e2e/tests/processes/last_commands.rs`; seen to fail without the fix.
- **Cost:** the names are gone through one by one only if a piece matches.

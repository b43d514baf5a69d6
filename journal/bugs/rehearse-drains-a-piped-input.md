# `farside rehearse` gave a piped input only to the first run

**Status:** mended.

- **How it showed:** with `--stdin <(zcat input.gz)` it said that the outputs differ.
- **Found by:** a tester of the operator's tools.
- **Cause:** each run opened the path anew.
- **Fix:** a pipe is first copied to the rehearsal's folder.
- **Test:** `tests/e2e/tests/supervision/rehearse.rs`, `each_run_gets_all_of_an_input_that_is_a_pipe`; seen to fail without the fix.
- **Cost:** room for the copy.
- **Attempts to break it:** a tester's notes: A process substitution, a piped or redirected `/dev/stdin`, a named pipe, an empty pipe and `/dev/zero` all compared equal.
  It held. A pipe among the job's own arguments is still read only once.

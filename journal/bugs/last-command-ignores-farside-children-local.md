# The last command ignored `FARSIDE_CHILDREN=local`

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** in `bash -c 'job && FARSIDE_CHILDREN=local tool'` the tool was far, and its bare fork was refused. With `; exit` after it, it worked.
- **Cause:** the first process did not look at that variable when it decided whether to step down.
- **Fix:** it does, once the job has started something, unless the job began with local children. Otherwise the setting is meant for the program's own children.
- **Test:** `the_last_command_is_local_if_the_script_says_so` in `tests/e2e/tests/processes/last_commands.rs`; seen to fail without the fix.
- **Cost:** a wrapper script that runs a command, exports the variable and then `exec`s its program now runs that locally, as it would a step.

# A Go program behind a wrapper script lost its far memory

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after `cd "$(dirname "$0")"; exec ./program`, a dynamically linked Go program had 303 MiB resident under a budget of 96 MiB. It used to be far.
- **Cause:** the first process [stepped down](../the-first-process-steps-down.md) for a Go program once the job had started anything, in the belief that Go cannot start programs from far memory. `os/exec` can.
- **Fix:** that rule is deleted.
- **Test:** `a_dynamically_linked_go_program_stays_far_behind_a_wrapper_script` in `tests/e2e/tests/processes/last_commands.rs`, whose program has only Go's mark; seen to fail without the fix.
- **Cost:** `syscall.Exec` is refused in such a last command, as it was in the last release. `FARSIDE_CHILDREN=local` before the command allows it.

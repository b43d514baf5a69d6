# An exit by a bare instruction lost a forked child's output

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** the job ended with status 0, and its child was killed at its next fault.
- **Cause:** the gate could not tell that instruction from a descendant's, whose exit it must not stop. The rule: a job that exits first gives its children their snapshots.
- **Fix:** every `exit_group` from [the job's own addresses](../system-calls-by-bare-instructions.md#a-fourth-attempt-addresses-of-the-jobs-own) is stopped. Code
  elsewhere is searched for the instruction, and if it has one, a `fork` whose child would depend on the job [is refused](../system-calls-by-bare-instructions.md#exits-at-the-usual-addresses). The same rule makes a library's bare `mmap` far.
- **Why not a parent process that owns the status:** it would cover generated code too, but `farside run` would no longer become the job.
- **Test:** `a_bare_exit_loses_no_childs_output`, `an_executable_without_pie_that_may_exit_unseen_cannot_fork`, `a_child_that_starts_the_executable_anew_never_runs_past_its_exit` and `a_librarys_bare_mapping_is_far` in `tests/e2e/tests/processes/addresses.rs`; seen to fail without the fix.
- **Cost:** a `-no-pie` executable's code is read once at its start. If it holds any bare call, it cannot fork over its budget, which stops a Go program whose C code forks.
- **Last fix:** [a guardian process](../fork-guardian.md) serves the children, so an exit need not be seen. The refusal and the search for calls have gone, and OpenMP steps can fork after `ulimit -s`. The tests demand the child's output again.
- **Attempts to break it:** the first fix looked for the exit's number, and missed a computed one. The second trapped the exit by a filter, which descendants
  inherit: a child that started the same executable anew, and handled `SIGSYS`, ran on past its exit. Nobody else has attacked the third yet.

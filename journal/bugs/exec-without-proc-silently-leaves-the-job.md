# An `exec` without `/proc` silently left the job

**Status:** it is refused now, with status 78.

- **Found by:** a tester of the runtime's fixes.
- **How it showed:** after `chroot ROOT PROGRAM`, the program used 200 MiB of local memory under a budget of 48, without a word.
- **Cause:** the next program checks its handover through `/proc`, and took it for another process's.
- **Fix:** the `exec` is refused, as that of a static program is. So is an `fexecve`, which a tester of this fix found to be missing. The runtime needs `/proc` for much else.
- **Test:** `an_exec_without_proc_is_refused` in `tests/e2e/tests/supervision/run.rs`; its finder's script failed without the fix.
- **Cost:** such a job used to run, locally.
- **Attempts to break it:** a tester's notes: `execve` without /proc is refused, a missing program still gives its usual error, and namespaces with a /proc run as before.
  `fexecve` without /proc still left the job without a word; that is old.
  A tester's notes: A tester tried `execv`, `execveat` and `fexecve` (of a file and of a memfd), also in a child and with no descriptors left; with an empty `/proc` the
  job's own are all refused. If `/proc` is unreadable instead, or `/proc/self` is a plain folder, the program still leaves the job silently; and without `/proc` an
  `execveat` of a missing file ends the job instead of failing.
  The check has since looked for `/proc/self/fd` itself, whatever the error.

# A setgid step gained no privilege, and nothing said so

**Status:** no longer silent. The program still gains nothing.

- **Found by:** a test from outside.
- **How it showed:** in a job without `CAP_SYS_ADMIN`, a setgid copy of `id` printed the caller's group.
- **Cause:** the kernel takes the gate's seccomp filter only under `no_new_privs`. Every descendant inherits both, and neither can be dropped.
- **Why it is not mended:** no descendant of a filtered process can gain privileges, so there are two ways, and neither was built.
  - Leave the first process unfiltered until it needs far memory. A shell's steps would then be free, but not those of the Python program that calls `sendmail`, and a filter that comes late has missed the bare calls before it.
  - Have a helper outside the filter start the program. It would have another parent, session and terminal, which is what `sudo` looks at. It would also let any process of the job escape a `no_new_privs` that it had set itself.
- **What was done:** the `exec` writes a line to the program's standard error if the file would have changed its user, group or capabilities. A local program's own children have no runtime to say it.
- **Tests:** `a_step_that_gains_no_privileges_is_named`, seen to fail without that; and `tests/bugs/setgid-step-gains-no-privilege`, which is expected to fail.
- **Cost:** one or two system calls before each local program.

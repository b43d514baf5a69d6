# The program that a forked child became could not load the C library, fork or set its user

**Status:** mended.

- **Found by:** two tests from outside.
- **How it showed:** Ruby's `fork { exec ... }` failed 30 times of 30, with "libc.so.6: failed to map segment". A static program's `fork` failed with `ENOSYS`, and its `setuid` with `EPERM`. The child had first allocated 9 MiB or more.
- **Cause:** the gatekeeper refuses those calls to a child that the guardian serves. It asked the child's userfaultfd whether its memory still existed, and took that for proof that there had been no `exec`. But memory lasts while anything refers to it.
- **Fix:** the two questions are now apart. Whether a userfaultfd must stay open still goes by the memory, as another process may share that. Whatever is done *to the process* also asks the kernel's flag `PF_FORKNOEXEC`: every refusal, and the gatekeeper's and the guardian's kills and messages.

  | Option | Outcome |
  |---|---|
  | Note each `exec` at the gate | Not built: an `exec` can fail, and not all of them are stopped |
  | A descriptor that closes at an `exec` | Not built: programs close descriptors |
  | Look for the runtime's page in the caller's mappings | Not built: a step has that page too, and another user's mappings are secret |
  | The flag in `/proc/PID/stat` | **Chosen.** Anybody may read it, and it changes with the `exec` itself |

- **Test:** `a_program_that_a_forked_child_becomes_is_refused_nothing_while_the_childs_memory_lingers`; without the fix 9 to 12 of its 12 children failed.
- **Cost:** two small reads of `/proc`, only for a call that would otherwise be refused.
- **What is left:** where `/proc` hides the child from its gatekeeper, the old inference stands.

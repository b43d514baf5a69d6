# A tuning's samples hung `runuser`, and hung up a background job

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** `runuser` stayed stopped for good. A tuning whose script had ended got `SIGHUP`.
- **Cause:** samples stopped the command by `SIGSTOP`, which its parent and the rule on orphaned groups see.
- **Fix:** each running thread is stopped by `ptrace`, from a thread that then ends. That deleted the process that woke the command after a killed tuning.
- **Test:** `tuned_packages.rs`, `no_parent_sees_its_child_being_sampled`. Two older tests counted `SIGCONT` and looked for the state `T`; they now count voluntary switches, against the same limit, and look for `t`.
- **Cost:** none.

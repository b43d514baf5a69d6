# A job that kept or dropped capabilities, and then changed its user, was aborted

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `farside run -- setpriv --reuid U --regid G --clear-groups PROGRAM` ended by `SIGABRT`, with no message.
- **Cause:** glibc repeats `setresgid` in every thread, and aborts if the results differ. The runtime's threads did not have the caller's capabilities.
  The rule: our threads change nothing that a program with one thread can see.
- **Fix:** before it repeats such a call, a thread of ours takes the caller's capabilities and secure bits (`crates/runtime/src/ids.rs`).
- **Test:** `changing_user_with_capabilities` and `changing_user_without_capabilities` in `tests/e2e/tests/processes/process.rs`; seen to fail without the fix, as root.
- **Cost:** a few more system calls for each change of an id.
- **Attempts to break it:** a tester broke it, a regression ([changing-ids-in-threads-aborts](changing-ids-in-threads-aborts.md)): two threads that change ids at
  once, or a thread that had dropped its own capabilities, abort the job; a filter that kills at `capset` or `prctl` kills it. `setgid` in a loop beside three forking
  threads, `setuid` with 250 children, and node's and perl's changes of id held.

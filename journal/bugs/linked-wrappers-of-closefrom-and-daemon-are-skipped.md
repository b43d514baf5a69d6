# A linked library's `closefrom` and `daemon` were skipped

**Status:** mended.

- **Found by:** reading, and then a test from outside.
- **How it showed:** in a job those two wrappers never ran, and a wrapper of `execve` ran for `execv`.
- **Cause:** there were two rules. A stand-in that could pass a call on stayed in front of the library, and [the others yielded](linked-librarys-close-is-skipped.md). But "can" is not "always does", and stand-ins call each other.
- **Fix:** one rule. Every stand-in yields to a later library, and then passes its own calls to the C library. Only the malloc family stays in front, as some blocks must be local.
  Reading also showed that the stand-ins for `setjmp` and `longjmp` looked up their successor after they had yielded, and so would have called such a wrapper for ever.
- **Test:** `tests/e2e/tests/memory/wrappers.rs` generates a wrapper for each name that both the runtime and glibc export, and compares every call's count with the stock run: as a first process and as a step, bound lazily and at once.
  It fails if a new export has no row. Without the fix it hangs. Its half for the malloc family passed before, too.
- **Cost:** none for a program without such a library. One whose wrapper of `execve` makes the system call itself now makes a bare `exec`, which a first process is refused.

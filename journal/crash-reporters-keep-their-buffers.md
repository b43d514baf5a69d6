# Crash reporters keep their buffers

**The problem.** A fault finds a loop's buffers half written, so a program with a handler for one [had none](exits-from-rewritten-code.md#faults). Most such handlers only report a crash, and libraries set them unasked.
That cost `join` [71 s in place of 7.5](bugs/fault-handler-changes-loaded-values.md).

A handler does harm in three ways: it reads what the loop has stored, changes what it has loaded, or leaves by a jump. One that does none of these is safe beside buffers, even if it returns.

## The options

Only the last two were built.

| Option | Verdict |
|---|---|
| Keep the buffers, and end the job if a fault meets them | It ends programs that recover, which work today |
| Keep them until the program protects memory or maps a file | A division or a null pointer needs neither |
| Trust `SA_RESETHAND` | `sysv_signal` sets it for any handler, and one that runs once may still save the heap |
| Trust a handler that never returns | It may save a checkpoint, which would lack the last stores |
| Have the pass judge handlers | It does not see libraries, nor an untuned program that loads a tuned one |
| **Know a library's reporter by one of its symbols** | Python, Open MPI, UCX, gfortran and glog. Each prints a backtrace and raises the signal again. Rust's was known already |
| **Read any other's machine code** | [It must show](../crates/runtime/src/signalling/reporters.rs) that it cannot come by a pointer to the heap |

The reading follows every branch and local call. Its first version refused every handler of a tuned program, whose functions begin by reading the thread's variables; it now goes straight to their plain copies. It gives up at an indirect jump, at a function of another library that is not on a short list, at a store that is neither to the stack nor to a variable of at most four bytes,
at a load of eight bytes from a variable, and where the code both takes a variable's address and loads through a register. Giving up costs only what every handler used to cost.

## What it gives up

- A known library's backtrace may see values from before the loop's last stores. So may a handler that follows a pointer from the interrupted registers, one for `SIGABRT` that a reporter raises, or another thread that it wakes.
- A reporter that calls `exit` still takes the buffers away, since that runs destructors. So do Breakpad, Abseil's and a statically linked glog.
- Only Python's was tried. The other four symbols are from memory of those libraries, and a wrong one costs only the gain.

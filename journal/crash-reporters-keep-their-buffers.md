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
| **Know a library's reporter** | Chosen, by [the library's name](../crates/runtime/src/signalling/reporters.rs): Python's `faulthandler`, gfortran, Open MPI and UCX. Each prints a backtrace and raises the signal again. Rust's was known already |
| Read any other's machine code | Built in 5c4b2f07, and taken back: [it answered wrongly](bugs/reporter-hands-on-to-a-handler-that-saves-old-values.md) |

The reading followed every branch and local call, and gave up at whatever could yield a pointer to the heap. We took a handler that only prints and calls `abort` or `raise` for harmless, and knew that it could hand on to other code.
That was a wrong answer traded for speed, and no list of calls mends it: `write` alone can wake a thread.

The libraries were first known by a symbol each. But a library that has libgfortran linked into it defines that symbol too, and may have handlers of its own. glog left the list, as its handler calls a writer of the program's.

## What it gives up

- A known library's backtrace may show values from before the loop's last stores.
- A program's own reporter still takes the buffers away. So do glog's, Breakpad's and Abseil's.
- Python's and gfortran's are tested. Open MPI's and UCX's have not been run.

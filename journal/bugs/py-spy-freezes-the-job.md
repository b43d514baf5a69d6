# `py-spy dump` hangs, and holds up the job until it is killed

**Status:** open. `py-spy --nonblocking` works, and `farside status` shows each job's line without stopping it.

- **Found by:** a test from outside, on a job whose interpreter's own pages had been evicted.
- **How it shows:** `py-spy` prints its heading and no frame. The job stands still, and goes on rightly once `py-spy` is killed.
- **Cause:** it stops every thread by `ptrace`, the handlers of faults among them, and then reads by `process_vm_readv`. That call waits for its fault, where gdb's reads fail.

Every cure that we weighed puts a right answer at risk for the sake of a tool that has a switch:

| Cure | Why not |
|---|---|
| A handler outside the thread group, by `CLONE_VM` | It would keep root's rights after a `setuid`, keep the address space after an `exec`, and count twice in a scheduler's sum of sizes. A stopped handler may also hold the lock that it needs, most of all in the thrashing job that one wants to look at |
| The agent maps the page from a lender | The cache would not know of it. Nothing can take it away again before the tracer lets the threads go, and a tuned loop's drain would then leave it stale |
| The agent fails the fault, by `UFFDIO_POISON` | The job would go on, but `py-spy` would still print nothing. A thread that is let go before the poison is removed dies of `SIGBUS` |
| Keep the interpreter's small objects local | Frames, code objects and names lie among a script's own objects, which may be most of the heap |

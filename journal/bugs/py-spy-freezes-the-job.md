# `py-spy dump` hung, and held up the job until it was killed

**Status:** mended in part: the job goes on, but the tool gets no stack. `py-spy --nonblocking` works, and `farside status` shows each job's line without stopping it.

- **Found by:** a test from outside, on a job whose interpreter's own pages had been evicted.
- **How it showed:** `py-spy` printed its heading and no frame. The job stood still, and went on rightly once `py-spy` was killed.
- **Cause:** it stops every thread by `ptrace`, the handlers of faults among them, and then reads by `process_vm_readv`. That call waits for its fault, where gdb's reads fail.
- **Fix:** the agent [looks for that deadlock](../../crates/supervisor/src/agent/watch/stuck_tracers.rs): a tracer that holds one of the runtime's threads, and has slept for 2 s in one `process_vm_readv` or `process_vm_writev` on that process.
  It writes why on the tool's standard error, and kills it. That holds for any tool, and for steps too. The real `py-spy dump` was killed after 2 s, and the job then ran at its usual pace.
- **Test:** `a_tool_that_stops_every_thread_and_reads_evicted_memory_does_not_freeze_the_job`; it hangs without the fix. `tests/bugs/py-spy-freezes-the-job` still demands the stack, and is expected to fail.
- **Cost:** the agent reads one more file of `/proc` at each look at a process.
- **What is left:** the tool prints no stack. And the agent can neither inspect nor kill another user's tool, as under `sudo`, nor inspect a stranger under Yama. The job then stands still as before.

## What was tried: a handler outside the thread group

The commit is "Try a handler of faults outside the thread group, for py-spy". That handler is a process that shares the job's memory and descriptors, so the tool does not stop it.
Three Python jobs had 305 MiB of array in a budget of 100 MiB. One slept, one swept the array, and one read strings at random. Each got `py-spy dump` and `py-spy record -d 3` three times, each time in a new job:

| The handler | `dump` worked | `record` worked |
|---|---|---|
| None | 0 of 9 | 3 of 9: the sleeper's |
| Started at the first fault that an outsider takes in `process_vm_readv` | 4 of 9 | 5 of 9 |
| There from the start | 9 of 9 | 7 of 9 |

In the other runs the agent killed the tool as before. We did not trace them. The sleeper's `dump` always failed on demand, so its first fault probably comes only after the stop. A `record` stops the job 300 times, and probably meets a held lock sooner or later.

It was taken back. On demand it helps only by chance, and still costs each fault a system call. From the start it would cost every job what the first row below says, for a tool that has a switch.

## What was only weighed


| Cure | Why not |
|---|---|
| A handler outside the thread group, by `CLONE_VM` | It would keep root's rights after a `setuid`, keep the address space after an `exec`, and count twice in a scheduler's sum of sizes. A stopped handler may also hold the lock that it needs, most of all in the thrashing job that one wants to look at |
| The agent maps the page from a lender | The cache would not know of it. Nothing can take it away again before the tracer lets the threads go, and a tuned loop's drain would then leave it stale |
| The agent fails the fault, by `UFFDIO_POISON` | The job would go on, but `py-spy` would still print nothing. A thread that is let go before the poison is removed dies of `SIGBUS` |
| Keep the interpreter's small objects local | Frames, code objects and names lie among a script's own objects, which may be most of the heap |
| Such a handler only while an outsider reads, started at its first fault | It would cost a plain job nothing, and `py-spy` does read before it stops anything. But those reads need not fault, the child of a `vfork` looks like an outsider, and the lock is still in the way. A clean-up that killed it inside a lock would hang the job |
| Make the handlers untraceable | gdb and others take a refused thread for a failure |
| Take the poison or the agent's page away from outside | By our reading of the kernel, no call does: `UFFDIO_MOVE` serves only the caller's own memory, and `process_madvise` cannot discard another's |

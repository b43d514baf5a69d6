# Threads beside an exit that waits

An exit may have to wait for a lender, or for a stopped agent or guardian. In a local program the other threads would be gone by then, so they must not go on to do what they never would have done.
[The manual](../docs/reference/limits/processes.md#exit-and-exec) has the rule. These are its details, which few programs can notice:

- While an exit waits over 50 ms for a lender, or for a stopped agent or guardian, it halts the program's other threads.
  Under a filter against `kill`, or if the program may have stacks of 128 KiB or less, or one that has been full to its last 32 KiB, the job's agent does that by `ptrace`; below, such threads count as running on.
  If it cannot, the exit does not wait, and `--stats` may lack the last source lines. Threads do run on, as if the exit were slow, during an `exec`, and after the exit has stalled for 10 s. One whose call would then fail with `EINTR`, as `select` would, stays halted, and a second stall ends the job with status 78. A thread that is halted needs room for a signal on its stack.
- Once they are halted, or if there are none, the job's timers and `SIGUSR1` no longer end it, but `SIGTERM`, `SIGINT` and `SIGHUP` do. Beside halted threads, a signal that one of its timers sends waits too. While threads run on, all of those end it.

# `SIGSTOP` did not stop a job whose thread did I/O on far memory

**Status:** mended where the job's agent runs and may trace it.

- **Found by:** a test from outside.
- **How it showed:** a second thread wrote an evicted array to a file. After `SIGSTOP`, `waitpid` reported nothing in 5 of 5 stops, and the thread could spin.
- **Cause:** its fault was inside a system call, which it could not leave, and the threads that serve faults had stopped.
- **Fix:** the agent notices a stop that is incomplete, and [lets only the runtime's threads run](../../crates/supervisor/src/agent/watch/stopping.rs), as their tracer, until the others have stopped.
- **Rejected by reasoning:** `SIGCONT` and another `SIGSTOP`. The program could see the first, and the second could undo the user's own `SIGCONT`.
- **A wrong first try** helped once for each stop that it saw begin. It missed a stop that came within 200 ms of the last.
- **Test:** `tests/e2e/tests/processes/stops.rs`; seen to hang without the fix.
- **Cost:** such a stop takes up to 0.4 s longer. The agent reads one small file five times a second for each far process, and one for each thread while that is stopped.
- **What is left:** a scheduler that stops the agent too, and the cases in which it [may not trace](threads-run-on-after-exit.md). `tests/bugs/stop-needs-the-agent` shows the first.
